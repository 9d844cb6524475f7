"""What is no message of the fleet reaches a craft's link, and changes nothing."""

import socket
import time
from random import Random

from calls import Caller, eventually, rows

from wakemap.node.links import addresses

LENGTHS = 1, 2, 6, 7, 8, 16, 18, 19, 20, 31, 34, 750, 1232, 2049


def test_datagrams_of_every_kind_and_length_are_dropped(make_fleet):
    fleet, random = make_fleet(3), Random(0)
    callers = [Caller(fleet.running, index) for index in range(3)]
    callers[0].save(rows(3))
    link = addresses.numeric(fleet.running.craft[0].peer)
    with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as stranger:
        for odd in (b"", bytes(65_000)):
            stranger.sendto(odd, link)
        for kind in range(256):
            for length in LENGTHS:
                stranger.sendto(bytes([kind]) + random.randbytes(length - 1), link)
            time.sleep(0.005)  # Or the socket's buffer would drop them unread.
    callers[0].save(rows(4))
    for caller in callers:
        eventually(lambda caller=caller: caller.status()["measurements"] == 7)
    log = (fleet.folder / "logs" / "craft-000.log").read_text()
    assert "dropped a message" in log and "Traceback" not in log
