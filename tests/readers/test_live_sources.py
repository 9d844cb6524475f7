"""`wakemap feed SOURCE --dry-run` on a network of its own: 10.7.0.254, with a neighbour at .1."""

import signal
import socket
import subprocess
import sys
from pathlib import Path

import pytest
from machines import Machines
from readers.eight_rows import INPUTS, WAKEMAP, assert_the_eight_rows

pytestmark = pytest.mark.skipif(not INPUTS.exists(), reason="the sample inputs are not here")
FAKETIME = next(Path("/usr/lib").glob("*/faketime/libfaketime.so.1"), None)
SEND = """import socket, sys
udp = socket.socket(type=socket.SOCK_DGRAM)
udp.setsockopt(socket.SOL_SOCKET, socket.SO_BROADCAST, 1)
for line in sys.stdin:
    udp.sendto(line.strip().encode() + b"\\r\\n", (sys.argv[1], int(sys.argv[2])))"""


def lines(name):
    return [line + b"\r\n" for line in (INPUTS / name).read_bytes().split()]


@pytest.fixture(scope="module")
def net(tmp_path_factory):
    with Machines(tmp_path_factory.mktemp("net")) as machines:
        machines.address(0, "10.7.0.1")
        for machine in "hub", 0:
            machines.sh(machine, "ip route add 224.0.0.0/4 dev lan; ip route add default dev lan")
        yield machines


class Feed(subprocess.Popen):
    def __init__(self, net, *arguments, clock=()):
        command = [
            *net.inside("hub"),
            "timeout",
            "--foreground",
            "60",
            *clock,
            *WAKEMAP,
            "feed",
            *arguments,
            "--dry-run",
        ]
        super().__init__(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True)
        assert "Reading" in self.stderr.readline()

    def says(self, text):
        return next(line for line in self.stderr if text in line)

    def rows(self, count):
        text = "".join(self.stdout.readline() for _ in range(count + 1))
        self.send_signal(signal.SIGINT)
        text += self.stdout.read()
        assert self.wait() == 0
        return text


def udp(net, host, port=0):
    made = net.at_hub(lambda: socket.socket(type=socket.SOCK_DGRAM))
    made.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
    made.settimeout(30)
    made.bind((host, port))
    return made


def send(net, machine, host, port, part=slice(None)):
    command = [*net.inside(machine), sys.executable, "-c", SEND, host, str(port)]
    subprocess.run(command, input=b"".join(lines("ais.nmea")[part]), check=True)


@pytest.mark.long
@pytest.mark.parametrize(
    ("source", "machine", "to"),
    [
        ("udp://239.192.0.2:60002", "hub", "239.192.0.2"),
        ("udp://239.192.0.2:60002 --sender 10.7.0.1", 0, "239.192.0.2"),
        ("udp://10.7.0.255:60002 --sender 10.7.0.1", 0, "10.7.0.255"),
        ("udp://:60002", "hub", "10.7.0.254"),
        ("udp://:60002 --sender 10.7.0.1", 0, "10.7.0.254"),
        ("udp://:60002 --sender 10.7.0.0/24", 0, "10.7.0.255"),
    ],
)
def test_rows_come_from_this_machine_or_a_named_sender(net, source, machine, to):
    with Feed(net, *source.split()) as feed:
        send(net, machine, to, 60002)
        assert_the_eight_rows(feed.rows(8))


@pytest.mark.parametrize("source", ["udp://:10110", "udp://10.7.0.254:10110 --sender 10.7.0.2"])
def test_any_other_sender_is_ignored_and_named(net, source):
    with Feed(net, *source.split()) as feed:
        send(net, 0, "10.7.0.254", 10110)
        assert "--sender 10.7.0.1" in feed.says("Ignoring")
        assert feed.rows(0).count("\n") == 1


def test_a_port_is_shared_with_a_plotter_that_names_the_broadcast_address(net):
    with udp(net, "10.7.0.255", 10110) as plotter, Feed(net, "udp://:10110") as feed:
        send(net, "hub", "10.7.0.255", 10110)
        assert_the_eight_rows(feed.rows(8))
        assert [plotter.recv(200) for _ in range(8)] == lines("ais.nmea")


def test_a_port_is_shared_with_another_program(net):
    with udp(net, "", 10110) as plotter, Feed(net, "udp://:10110") as feed:
        send(net, "hub", "10.7.0.255", 10110)
        assert_the_eight_rows(feed.rows(8))
        assert [plotter.recv(200) for _ in range(8)] == lines("ais.nmea")
        send(net, "hub", "127.0.0.1", 10110)
        assert [plotter.recv(200) for _ in range(8)] == lines("ais.nmea")


@pytest.mark.parametrize("group", ["239.192.0.2", "10.7.0.255"])
def test_a_group_takes_no_rows_from_a_host_that_is_not_named(net, group):
    with Feed(net, f"udp://{group}:60002") as feed:
        send(net, 0, group, 60002)
        assert "--sender 10.7.0.1" in feed.says("Ignoring")
        assert feed.rows(0).count("\n") == 1


def test_two_sockets_of_one_host_may_cut_their_lines(net):
    with udp(net, "") as a, udp(net, "") as b, Feed(net, "udp://127.0.0.1:10110") as feed:
        for one, other in zip(lines("ais.nmea")[::2], lines("ais.nmea")[1::2], strict=True):
            for sender, data in (a, one[:40]), (b, other[:40]), (a, one[40:]), (b, other[40:]):
                sender.sendto(data, ("127.0.0.1", 10110))
        assert_the_eight_rows(feed.rows(8))


@pytest.mark.parametrize("options", [[], ["--join-senders"]])
def test_a_position_serves_another_hosts_radar_only_when_they_are_joined(net, options):
    with (
        udp(net, "127.0.0.2") as gps,
        udp(net, "127.0.0.3") as radar,
        Feed(net, "udp://127.0.0.1:10110", *options) as feed,
    ):
        for line in lines("radar.nmea"):
            (gps if b"RMC" in line else radar).sendto(line, ("127.0.0.1", 10110))
        if options:
            assert_the_eight_rows(feed.rows(8))
        else:
            said = feed.says("--join-senders")
            assert "127.0.0.2" in said and "127.0.0.3" in said
            assert feed.rows(0).count("\n") == 1


def test_gpsd_is_asked_for_its_sentences(net):
    with net.at_hub(lambda: socket.create_server(("127.0.0.1", 2947))) as gpsd:
        gpsd.settimeout(30)
        with Feed(net, "tcp://127.0.0.1:2947") as feed, gpsd.accept()[0] as line:
            line.settimeout(30)
            line.sendall(b'{"class":"VERSION","release":"3.25","proto_major":3}\r\n')
            assert line.recv(100).strip() == b'?WATCH={"enable":true,"nmea":true};'
            line.sendall(b'{"class":"WATCH","enable":true}\r\n' + b"".join(lines("ais.nmea")))
            assert_the_eight_rows(feed.rows(8))
            said = feed.stderr.read()
            assert "Skipped" not in said and "gpsd, which drops TTM" in said


def heard(net, name, count, **options):
    """The rows, and all that is said."""
    with udp(net, "") as air, Feed(net, "udp://127.0.0.1:10110", **options) as feed:
        for line in lines(name):
            air.sendto(line, ("127.0.0.1", 10110))
        said = "" if count else feed.stderr.readline()
        return feed.rows(count), said + feed.stderr.read()


@pytest.mark.long
def test_live_json_is_read_for_its_sentences_or_counted_as_skipped(net):
    assert_the_eight_rows(heard(net, "more/wrapped.jsonl", 8)[0])
    _, said = heard(net, "more/decoded.jsonl", 0)
    assert "8  JSON without a sentence" in said and "send NMEA" in said


@pytest.mark.skipif(not FAKETIME, reason="libfaketime is not installed")
@pytest.mark.long
def test_an_unset_clock_is_named_and_gives_way_to_a_base_station(net):
    fake = ["FAKETIME=@1970-01-01 00:00:40", "FAKETIME_DONT_FAKE_MONOTONIC=1"]
    clock = ["env", f"LD_PRELOAD={FAKETIME}", *fake]
    assert "clock is unset: set it" in heard(net, "more/no-times.nmea", 8, clock=clock)[1]
    rows, said = heard(net, "base-station-time.nmea", 8, clock=clock)
    assert_the_eight_rows(rows)
    assert "no times" not in said


@pytest.mark.long
def test_a_group_is_joined_again_wherever_its_route_goes(net):
    plug = """ip link add usb type veth peer name far netns {}; ip addr add 10.8.0.2/24 dev usb
        ip link set usb up; ip route add 239.0.0.0/8 dev usb"""
    far = "ip addr add 10.8.0.1/24 dev far; ip link set far up; ip route add 239.0.0.0/8 dev far"
    joined = "timeout 30 sh -c 'until ip maddr show usb | grep -q 239.192; do sleep 0.1; done'"
    with Feed(net, "udp://239.192.0.2:60002", "--sender", "10.8.0.1") as feed:
        for half in slice(4), slice(4, 8):
            net.sh("hub", plug.format(net.holders[0]))
            net.sh(0, far)
            net.sh("hub", joined)
            send(net, 0, "239.192.0.2", 60002, half)
            net.sh("hub", "ip link del usb")
        assert_the_eight_rows(feed.rows(8))
