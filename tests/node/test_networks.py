"""Fleets form by themselves on awkward networks, and a craft that cannot join says why."""

import json
import random
import shutil
import socket
import subprocess
from pathlib import Path

import pytest
from calls import eventually
from machines import Machines
from tools import need

from wakemap.admin.authority import Authority
from wakemap.area import Area
from wakemap.credentials import Bundle
from wakemap.node.links import addresses
from wakemap.node.links.direct import Direct

NAMES = "boat-a", "boat-b", "boat-c"
V4 = "10.7.0.1", "10.7.0.2", "10.7.0.3"
V6 = "fd07::1", "fd07::2", "fd07::3"
DEAD = "10.6.0.1", "10.6.0.2", "10.6.0.3"


@pytest.fixture
def lan(tmp_path):
    with Machines(tmp_path) as machines:
        yield machines


def publish(lan, hosts, to=("hub", 0, 1, 2)):
    for machine in to:
        lan.names(machine, "\n".join(map(" ".join, zip(hosts, NAMES, strict=True))))


def assign(lan, *families):
    for machine, hosts in enumerate(zip(*families, strict=True)):
        lan.address(machine, *hosts)


@pytest.mark.long
def test_names_that_resolve_late_and_then_all_change(lan):
    assign(lan, V4)
    lan.names(0, "10.7.0.1 boat-a")
    lan.names(1, "127.0.1.1 boat-b")  # As Debian does. The third does not even know itself.
    lan.init(",".join(NAMES))
    lan.start(0, 1, 2)
    for machine, other in enumerate(("boat-b", "boat-c", "boat-a")):
        lan.says(machine, f"cannot resolve {other}")
    assert (
        "cannot resolve boat-b"
        in lan.at_hub(lambda: lan.caller(V4[0]).get("/v1/status"))[1]["error"]
    )
    publish(lan, V4, to=(0, 2))
    publish(lan, (V4[0], "127.0.1.1", V4[2]), to=(1,))
    lan.says(1, "other craft reach it at 10.7.0.2:7403")
    lan.says(2, "other craft reach it at 10.7.0.3:7403")
    assert lan.joins(*V4) == 15

    moved = "10.7.0.11", "10.7.0.12", "10.7.0.13"
    for machine in range(3):
        lan.sh(machine, "ip -4 address flush dev lan")
    assign(lan, moved)
    publish(lan, moved)
    for machine, host in enumerate(moved):
        lan.says(machine, f"other craft reach it at {host}:7403")
    assert lan.joins(*moved) == 30


@pytest.mark.long
def test_both_families(lan):
    assign(lan, V4, V6)
    hosts = *V4[:2], V6[2]
    lan.init(",".join(hosts))
    lan.start(0, 1, 2)
    assert lan.joins(*hosts) == 15


@pytest.mark.long
@pytest.mark.parametrize("hosts", [V4, V6], ids=["IPv4", "IPv6"])
def test_names_of_one_family_on_machines_that_send_from_another_address(lan, hosts):
    others = [f"{host[:-1]}10{host[-1]}" for host in hosts]
    assign(lan, *((others, hosts) if hosts is V4 else (hosts, others)))  # Linux prefers those.
    publish(lan, hosts)
    lan.init(",".join(NAMES))
    lan.start(0)
    lan.start(1, 2, options=["--peer", "0.0.0.0:7403"] * (hosts is V4))  # Also an IPv4 socket.
    assert lan.joins(*hosts) == 15


@pytest.mark.long
def test_a_path_that_silently_drops_packets_over_1280_bytes(lan):
    hosts = V6  # Its headers are the longer.
    assign(lan, hosts)
    for machine in ("hub", 0, 1, 2):
        lan.sh(
            machine,
            "ip link set lan gso_max_segs 1; nft 'add table inet path;"
            " add chain inet path in { type filter hook input priority 0; };"
            " add rule inet path in meta length > 1280 drop'",
        )
    lan.init(",".join(hosts))
    lan.start(0, 1, 2)
    draw = random.Random(1).uniform

    def save_large_steps():
        caller = lan.caller(hosts[0])
        for second in range(20):
            ranges = {"x": 4e4, "y": 4e4, "vx": 9, "vy": 9}
            batch = {name: [draw(0, top) for _ in range(200)] for name, top in ranges.items()}
            caller.save(batch | {"t": [1.7e9 + second] * 200})

    lan.at_hub(save_large_steps)
    lan.craft[2].kill()
    lan.craft.pop(2).wait()
    shutil.rmtree(lan.fleet / "data/craft-002")  # It must fetch every summary whole.
    lan.start(2)
    assert lan.joins(*hosts) == 4015


@pytest.mark.long
def test_a_craft_that_cannot_join_says_why(lan):
    assign(lan, V4)
    lan.init(",".join((*V4[:2], V6[2])))
    lan.start(0)
    lan.says(0, "10.7.0.2:7403: no answer")
    lan.says(0, "[fd07::3]:7403: cannot send there: Network is unreachable")

    lan.fleet = lan.folder / "another"
    lan.init(",".join(V4))
    lan.start(1)
    lan.says(1, "10.7.0.1:7403: it belongs to another fleet")
    refusal = eventually(lambda: lan.at_hub(lambda: lan.caller(V4[1]).write("POST", "/v1/feeds")))
    assert "10.7.0.3:7403: no answer" in refusal[1]["error"]


@pytest.mark.long
def test_the_defaults_leave_ros_2_its_ports(lan):
    need("ddsperf")

    def start_dds(machine):
        command = [*lan.inside(machine), "ddsperf", "pong"]
        dds = lan.enter_context(subprocess.Popen(command, stdout=subprocess.DEVNULL))
        lan.callback(dds.kill)
        sockets = Path(f"/proc/{lan.holders[machine]}/net/udp")
        eventually(lambda: f":{7401:04X} " in sockets.read_text())
        return dds

    assign(lan, V4)
    lan.init(",".join(V4))
    before = start_dds(0)
    lan.start(0, 1, 2)
    assert lan.joins(*V4) == 15
    after = start_dds(1)
    assert lan.joins(*V4) == 30
    assert before.poll() is after.poll() is None


@pytest.mark.long
@pytest.mark.parametrize("released", [False, True], ids=["chosen", "of a released fleet"])
def test_a_fleet_keeps_its_port(lan, released):
    port = 7401 if released else 9401
    assign(lan, V4)
    lan.init(",".join(V4), "--peer-port", port)
    for path in [lan.fleet / "fleet.json", *lan.fleet.glob("bundles/*/craft.json")] * released:
        held = json.loads(path.read_text())
        del held["peer_port"]
        path.write_text(json.dumps(held))
    assert lan.wakemap("move", lan.fleet, "craft-002", V4[2]).returncode == 0  # A new bundle.
    lan.start(0, 1, 2)
    for machine, host in enumerate(V4):
        lan.says(machine, f"other craft reach it at {host}:{port}")
    assert lan.joins(*V4) == 15


@pytest.mark.long
@pytest.mark.parametrize("working", [V4, V6])
def test_names_whose_first_address_is_dead(lan, working):
    assign(lan, V4, V6)
    for machine in ("hub", 0, 1, 2):
        lines = zip((*DEAD, *working), NAMES * 2, strict=True)
        lan.names(machine, "\n".join(map(" ".join, lines)))
    for machine in range(3):
        lan.sh(machine, "ip route add 10.6.0.0/24 dev lan")
    lan.init(",".join(NAMES))
    lan.start(0, 1, 2)
    for machine, host in enumerate(working):
        lan.says(machine, f"other craft reach it at {addresses.join(host, 7403)}")
        lan.says(machine, "answering reads; unreachable: none")


def test_pings_to_machines_that_are_off_leave_room_for_the_others(lan, tmp_path):
    lan.sh("hub", "ip route add 10.6.0.0/24 dev lan")
    bundle = Bundle.load(Authority.create(tmp_path / "other", 3, Area()).bundle_folder(0))

    def sent_after_a_hunt():
        port = Direct(bundle, "0.0.0.0", 7403, "10.7.0.254")
        with port.socket, socket.socket(type=socket.SOCK_DGRAM) as other:
            other.settimeout(1)
            other.bind(("10.7.0.254", 7500))
            other.sendto(b"here", ("10.7.0.254", 7403))
            eventually(lambda: [*port.receive(0.0, 1)] or port.received_bytes)
            for number in range(900):
                port.sessions.send(f"10.6.0.{1 + number % 30}:{1 + number}", b"ping", 0.0)
            port.sessions.send("10.7.0.254:7500", b"batch", 0.0)
            return other.recv(2048)

    assert lan.at_hub(sent_after_a_hunt)
