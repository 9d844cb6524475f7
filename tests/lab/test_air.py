"""The simulated radios carry a broadcast to those in range, and count each channel."""

import json
import socket
import subprocess
import sys
from contextlib import suppress

import numpy as np
import pytest

from wakemap.lab.air import INTERFACE, radio_address
from wakemap.lab.network import PrivateNetwork
from wakemap.lab.shared_air import make_air

HOSTS = [f"127.1.0.{number}" for number in (1, 2, 3)]


def play(kbit):
    if (network := PrivateNetwork.enter()) is None:
        return None
    air = make_air(network, np.array([[0.0, 0], [4000, 0], [8000, 0]]), 5000, 0, kbit)
    air.seat(zip(HOSTS, HOSTS, strict=True))
    radios = []
    for host in HOSTS:
        with air.inside(host):
            radios.append(radio := socket.socket(type=socket.SOCK_DGRAM))
            listener = socket.create_server((host, 7400))
        radio.setsockopt(socket.SOL_SOCKET, socket.SO_BINDTODEVICE, INTERFACE.encode())
        radio.setsockopt(socket.SOL_SOCKET, socket.SO_BROADCAST, 1)
        radio.bind(("", 7402))
        radio.settimeout(0.3)
        socket.create_connection(listener.getsockname(), 5).close()

    def heard(*senders, size=100, to="255.255.255.255"):
        for sender in senders:
            radios[sender].sendto(bytes(size - 28), (to, 7402))
        found = []
        for index, radio in enumerate(radios):
            with suppress(TimeoutError):
                while radio.recv(100):
                    found += [index] * (index not in senders)
        return found

    said = [heard(0), heard(1), air.counters(), sorted(air.stranded([0, 1, 2]))]
    said += [list(air.on_air_s().values()), heard(0, 2, size=1200)]
    said.append(heard(2, to=radio_address(HOSTS[1])))
    air.cut([(HOSTS[1], HOSTS[0])])
    said.append(heard(1))
    air.move(np.array([[0.0, 0], [9000, 0], [3000, 0]]))
    return [*said, heard(0)]


@pytest.mark.long
@pytest.mark.parametrize(
    ("kbit", "on_air_s", "of_hidden_senders"),
    [(0, [], [1, 1]), (30, pytest.approx([0.03784, 0.03784, 0]), [])],
)
def test_a_frame_reaches_those_in_range_and_loads_their_channels(kbit, on_air_s, of_hidden_senders):
    said = json.loads(subprocess.check_output([sys.executable, __file__, str(kbit)], timeout=60))
    if said is None:
        pytest.skip("needs nftables, iproute2, and root or user namespaces")
    sent, load = (
        dict(zip(HOSTS, counts, strict=True)) for counts in ([100, 100, 0], [200, 200, 100])
    )
    assert said == [[1], [0, 2], [sent, load], [0, 2], on_air_s, of_hidden_senders, [1], [2], [2]]


if __name__ == "__main__":  # There is no way back out of the private network.
    print(json.dumps(play(int(sys.argv[1]))))
