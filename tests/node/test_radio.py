"""Real craft with `--radio`: they need no route or seed, say why they hear nobody, and retire."""

import socket

import pytest
from calls import eventually, rows
from machines import Machines

from wakemap.node.links import bell
from wakemap.node.links.ciphers import FRAME

HOSTS = "10.7.0.1", "10.7.0.2", "10.7.0.3"
RADIO = "--radio", "air"


@pytest.fixture
def lan(tmp_path):
    with Machines(tmp_path) as machines:
        machines.sh("hub", "ip link add sky up type bridge")
        for machine, host in enumerate(HOSTS):
            machines.address(machine, host)
        machines.init(",".join(HOSTS))
        yield machines


def plug_in(lan, machine):
    lan.sh(
        "hub",
        f"ip link add sky{machine} master sky up type veth peer air netns {lan.holders[machine]}",
    )


def fit(lan, *machines):
    for machine in machines:
        plug_in(lan, machine)
        lan.sh(machine, f"ip link set air up; ip address add 10.9.{machine}.1/32 dev air")


@pytest.mark.parametrize("audience", [[], [8], [263], [263, 1, 2, 3, 4, 5], [1, 2, 3, 4, 5, 263]])
def test_the_bell_rings_only_for_its_craft(audience):
    frame = bytes([FRAME + len(audience)]) + bytes([0 if audience else 7]) * 20
    hinted = bell.with_hints(frame, audience)
    assert bell.without_hints(hinted) == frame
    with socket.socket(type=socket.SOCK_DGRAM) as ringer:
        bell.tune(ringer, 263)
        ringer.bind(("127.0.0.1", 0))
        ringer.sendto(hinted, ringer.getsockname())
        ringer.settimeout(5 if 263 in audience else 0.1)
        try:
            rang = ringer.recv(1) == b""
        except TimeoutError:
            rang = False
    assert rang == (263 in audience)


def test_radios_that_come_late_go_and_have_no_routes(lan):
    lan.start(0, 1, 2, options=RADIO)
    lan.says(0, "radio air: there is no such interface")
    plug_in(lan, 0)
    lan.says(0, "radio air: it has no IPv4 address")
    lan.sh(0, "ip address add 10.9.0.1/32 dev air")
    lan.says(0, "radio air: it is down")
    lan.sh(0, "ip link set air up")
    lan.says(0, "radio air: nothing is heard")
    fit(lan, 1, 2)
    assert lan.joins(*HOSTS) == 15

    lan.sh(1, "ip link delete air")
    plug_in(lan, 1)
    lan.sh(1, "ip link set air up; ip address add 10.9.77.1/32 dev air")
    assert lan.joins(*HOSTS) == 30
    caller = lan.caller(HOSTS[0])
    status, fleet, _ = lan.at_hub(lambda: caller.get("/v1/fleet"))
    assert status == 200 and [craft["host"] for craft in fleet["craft"]] == [None] * 3

    def metric(name):
        lines = lan.at_hub(lambda: caller.get("/metrics"))[1].decode().splitlines()
        return float(dict(line.rsplit(" ", 1) for line in lines if line[0] != "#")[name])

    assert metric('wakemap_radio_bytes_total{direction="received"}') > 1000
    # A craft is not counted from when its address changes until it answers there.
    eventually(lambda: metric("wakemap_neighbours") == 2, within_s=10)


def test_a_craft_with_a_radio_and_a_direct_link_joins_the_two(lan):
    fit(lan, 0, 1)
    lan.start(0, options=RADIO)
    lan.start(1, options=[*RADIO, "--seed", f"{HOSTS[2]}:7401"])
    lan.start(2)
    middle = lan.caller(HOSTS[1])  # Only it reaches two others.
    token = lan.at_hub(lambda: middle.save(rows(5)))["token"]
    for host in HOSTS:
        caller = lan.caller(host)
        assert lan.at_hub(lambda: caller.status(token))["measurements"] == 5  # noqa: B023
        assert eventually(lambda: not lan.at_hub(caller.status)["unreachable"])  # noqa: B023
