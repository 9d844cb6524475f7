"""Real craft with `--radio`: they need no route or seed, say why they hear nobody, and retire."""

import re
import subprocess
import time
from pathlib import Path
from urllib.request import urlopen

import numpy as np
import pytest
from calls import eventually, rows
from machines import Machines
from tools import need

HOSTS = "10.7.0.1", "10.7.0.2", "10.7.0.3"
RADIO = "--radio", "air"
DUTY = *RADIO, "--radio-kbit", "300", "--duty"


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


@pytest.mark.long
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


def count_frames(lan):
    """A function that gives each machine's packets by IP and raw ones, since its last call."""
    kinds = "udp dport 7402", "ether type 0x88b5"
    rules = [f"add rule bridge t c iif sky{m} {kind} counter" for m in range(3) for kind in kinds]
    hook = "add table bridge t; add chain bridge t c { type filter hook prerouting priority 0; }"
    lan.sh("hub", f"nft '{'; '.join([hook, *rules])}'")
    before = np.zeros((3, 2), int)

    def since():
        listed = subprocess.check_output([*lan.inside("hub"), "nft", "list", "ruleset"], text=True)
        new = np.array(re.findall(r"packets (\d+)", listed), int).reshape(3, 2) - before
        before[:] += new
        return new

    return since


@pytest.mark.long
def test_raw_frames_go_only_while_all_in_range_can_hear_them(lan):
    need("nft")
    fit(lan, 0, 1, 2)
    since = count_frames(lan)
    lan.start(0, 1, 2, options=[*RADIO, "--raw-frames"])
    assert lan.joins(*HOSTS) == 15

    def are_raw():
        time.sleep(1)
        by_ip, raw = since().T
        return not by_ip.any() and raw.all()

    eventually(are_raw, within_s=40)
    assert lan.joins(*HOSTS) == 30
    lan.craft[2].kill()
    lan.craft[2].wait()
    lan.start(2, options=[*RADIO, "--raw-frames"], before=["setpriv", "--bounding-set=-net_raw"])
    lan.says(2, "frames go by IP: --raw-frames needs CAP_NET_RAW")
    assert lan.joins(*HOSTS) == 45


@pytest.mark.long
def test_craft_with_raw_frames_join_through_radios_that_pass_only_ip(lan):
    need("nft")
    fit(lan, 0, 1, 2)
    count_frames(lan)
    lan.sh("hub", "nft add rule bridge t c ether type 0x88b5 drop")
    lan.start(0, 1, 2, options=[*RADIO, "--raw-frames"])
    assert lan.joins(*HOSTS) == 15


def test_a_craft_with_a_radio_and_a_direct_link_joins_the_two(lan):
    fit(lan, 0, 1)
    lan.start(0, options=RADIO)
    lan.start(1, options=[*RADIO, "--seed", f"{HOSTS[2]}:7403"])
    lan.start(2)
    middle = lan.caller(HOSTS[1])  # Only it reaches two others.
    token = lan.at_hub(lambda: middle.save(rows(5)))["token"]
    for host in HOSTS:
        caller = lan.caller(host)
        assert lan.at_hub(lambda: caller.status(token))["measurements"] == 5  # noqa: B023
        assert eventually(lambda: not lan.at_hub(caller.status)["unreachable"])  # noqa: B023


def on_one_subnet(lan, *first, form="10.9.0.{}/16"):
    """`first` has, for each machine, an address that its radio had before."""
    for machine in range(3):
        plug_in(lan, machine)
        for address in filter(None, (*first[machine : machine + 1], form.format(machine + 1))):
            lan.sh(machine, f"ip link set air up; ip address add {address} dev air")


def filter_sources(lan, mode):
    for machine in range(3):
        lan.sh(machine, f"echo {mode} > /proc/sys/net/ipv4/conf/air/rp_filter")


@pytest.mark.long
def test_radios_that_have_or_gain_a_second_address(lan):
    on_one_subnet(lan, "192.168.77.5/24")
    filter_sources(lan, 2)
    lan.start(0, 1, 2, options=RADIO)
    assert lan.joins(*HOSTS) == 15
    lan.sh(1, "ip address add 169.254.20.1/16 scope link dev air")
    lan.sh(2, "ip address add 172.16.0.1/24 dev air")
    time.sleep(9)  # Until neighbours would have forgotten the links from before.
    assert lan.joins(*HOSTS) == 30


@pytest.mark.long
def test_radios_that_all_have_their_makers_address(lan):
    on_one_subnet(lan, *["192.168.1.1/24"] * 3)
    lan.start(0, 1, 2, options=RADIO)
    assert lan.joins(*HOSTS) == 15


@pytest.mark.long
def test_radios_that_have_only_a_labelled_address(lan):
    on_one_subnet(lan, form="169.254.20.{}/16 scope link label air:avahi")
    lan.start(0, 1, options=RADIO)
    lan.start(2, options=["--radio", "air:avahi"])
    assert lan.joins(*HOSTS) == 15


@pytest.mark.long
def test_a_silent_radio_names_its_source_filter_and_its_bridge(lan):
    fit(lan, 0, 1, 2)
    filter_sources(lan, 2)
    lan.sh(2, "ip link add br0 up type bridge; ip link set air master br0; ip address flush air")
    lan.sh(2, "ip address add 10.9.2.1/32 dev br0")
    lan.start(0, 1, 2, options=RADIO)
    lan.says(0, "set net/ipv4/conf/air/rp_filter to 0")
    lan.says(2, "radio air: it is a port of br0; give --radio br0")
    filter_sources(lan, 0)
    lan.craft[2].kill()
    lan.craft[2].wait()
    lan.start(2, options=["--radio", "br0"])
    assert lan.joins(*HOSTS) == 15


@pytest.mark.long
def test_a_strict_source_filter_is_named_when_another_interface_has_the_subnet(lan):
    on_one_subnet(lan)
    lan.sh(0, "ip address add 10.9.0.200/24 dev lan")
    filter_sources(lan, 1)
    lan.start(0, 1, 2, options=RADIO)
    lan.says(0, "set net/ipv4/conf/air/rp_filter to 0")
    filter_sources(lan, 2)
    assert lan.joins(*HOSTS) == 15


@pytest.mark.long
def test_cloned_radios_name_their_shared_address(lan):
    on_one_subnet(lan)
    lan.sh(2, "ip address flush air; ip address add 10.9.0.2/16 dev air")
    lan.start(0, 1, 2, options=RADIO)
    between = lan.caller(HOSTS[0])  # It tells the twins apart, but Linux hides each from the other.
    assert lan.at_hub(lambda: between.save(rows(5)))["state"] == "saved"
    for twin in (1, 2):
        lan.says(twin, "share an address? It has 10.9.0.2, and hears 10.9.0.1")


@pytest.mark.long
def test_a_craft_keeps_to_its_duty_and_says_why_it_refuses(lan):
    fit(lan, 0, 1, 2)
    (lan.fleet / "data/craft-000/restored").touch()  # So that it has nothing saved up.
    began, caller = time.monotonic(), lan.caller(HOSTS[0])
    lan.start(0, options=[*RADIO, "--radio-kbit", "150", "--duty", "1"])
    lan.start(1, 2, options=[*RADIO, "--radio-kbit", "150"])
    assert lan.joins(*HOSTS) == 15
    feed, random = lan.at_hub(caller.feed), np.random.default_rng(1)

    def send(number):
        (x, y), (vx, vy) = random.uniform(0, 30_000, (2, 200)), random.normal(0, 5, (2, 200))
        batch = rows(200, x=x.tolist(), y=y.tolist(), vx=vx.tolist(), vy=vy.tolist())
        return lan.at_hub(lambda: caller.write("PUT", f"/v1/feeds/{feed}/batches/{number}", batch))

    status, reply, _ = next(r for r in map(send, range(1, 30)) if r[1]["state"] == "refused")
    assert status in (429, 503) and "--duty" in reply["error"]
    assert 0.003 < lan.at_hub(caller.status)["on_air"] <= 0.01
    metrics = lan.at_hub(lambda: caller.get("/metrics"))[1].decode()
    on_air_s = float(re.search(r"^wakemap_on_air_seconds_total (.*)", metrics, re.M)[1])
    sent_bytes = float(re.search(r'^wakemap_radio_bytes_total.*"sent"} (.*)', metrics, re.M)[1])
    assert sent_bytes * 8 / 150_000 < on_air_s <= 0.01 * (time.monotonic() - began)


def sent_on_air_s(lan, machine):
    """At 300 kbit/s, by the interface's own count."""
    lines = Path(f"/proc/{lan.holders[machine]}/net/dev").read_text().splitlines()
    size, packets = next(map(int, line.split()[9:11]) for line in lines if " air:" in line)
    return packets * 0.0006 + (size + 26 * packets) * 8 / 300_000


def counted_on_air_s(lan, machine):
    metrics = lan.at_hub(lambda: lan.caller(HOSTS[machine]).get("/metrics"))[1].decode()
    return float(re.search(r"^wakemap_on_air_seconds_total (.*)", metrics, re.M)[1])


@pytest.mark.long
def test_under_a_duty_nothing_leaves_through_the_radio_uncounted(lan):
    on_one_subnet(lan)
    for machine in range(3):
        own, seed = (f"10.9.0.{1 + each % 3}:7403" for each in (machine, machine + 1))
        lan.start(machine, options=[*DUTY, "2.8", "--advertise", own, "--seed", seed])
        if not machine:
            lan.says(0, "its route is the radio, which --duty keeps for broadcasts")
    assert lan.joins(*HOSTS) == 15
    sent_s, counted_s = sent_on_air_s(lan, 0), counted_on_air_s(lan, 0)
    assert sent_s < counted_s + 0.1
    another_program = "for i in {1..60}; do printf %1000s >/dev/udp/10.9.0.2/9; done"
    lan.sh(0, f"bash -c '{another_program}'")
    sent_s = sent_on_air_s(lan, 0)
    assert sent_s > counted_s + 1.5
    eventually(lambda: counted_on_air_s(lan, 0) > sent_s - 0.1)
    assert counted_on_air_s(lan, 0) < sent_on_air_s(lan, 0) + 0.1


@pytest.mark.long
@pytest.mark.parametrize("has_savings", [True, False])
def test_replies_through_the_radio_wait_for_the_duty(lan, has_savings):
    on_one_subnet(lan)
    lan.sh("hub", "ip address add 10.9.0.254/16 dev sky")
    if not has_savings:
        (lan.fleet / "data/craft-000/restored").touch()
    began, before_s = time.monotonic(), sent_on_air_s(lan, 0)
    lan.start(0, 1, 2, options=[*DUTY, "12"])
    assert lan.joins(*HOSTS) == 15

    def download(host):
        caller = lan.caller(host)
        with urlopen(f"{caller.api}/static/app.js", timeout=200, context=caller.context) as reply:
            return reply.read()

    by_cable = lan.at_hub(lambda: download(HOSTS[0]))
    for _ in range(70_000 // len(by_cable)):
        assert lan.at_hub(lambda: download("10.9.0.1")) == by_cable
    spent_s = sent_on_air_s(lan, 0) - before_s
    assert spent_s > 1.5
    assert has_savings or spent_s <= 0.12 * (time.monotonic() - began)


@pytest.mark.long
def test_a_command_gets_through_a_radio_that_has_no_savings(lan):
    on_one_subnet(lan)
    lan.sh("hub", "ip address add 10.9.0.254/16 dev sky")
    (lan.fleet / "data/craft-000/restored").touch()
    began, before_s = time.monotonic(), sent_on_air_s(lan, 0)
    lan.start(0, options=[*DUTY, "1"])
    lan.says(0, "serving")
    lan.sh("hub", f"ip route add {HOSTS[0]} via 10.9.0.1")
    done = lan.wakemap("keys", lan.fleet, "--new", "sensor", "--api", f"https://{HOSTS[0]}:7400")
    assert done.returncode == 0, done.stderr
    assert 0.1 < sent_on_air_s(lan, 0) - before_s <= 0.01 * (time.monotonic() - began + 20)


def test_a_second_radio_is_refused(lan):
    bundle = lan.fleet / "bundles/craft-000"
    refused = lan.wakemap("node", bundle, "--data", "data", *RADIO, "--radio", "air2")
    assert refused.returncode == 2 and "a craft has one radio" in refused.stderr


def test_an_old_kernel_is_told_which_capability_it_lacks(lan, monkeypatch):
    old_kernel = """#include <errno.h>
        #include <sys/socket.h>
        #include <sys/syscall.h>
        #include <unistd.h>
        int setsockopt(int fd, int level, int name, const void *value, socklen_t size) {
            if (level == SOL_SOCKET && name == SO_BINDTODEVICE) return errno = EPERM, -1;
            return syscall(SYS_setsockopt, fd, level, name, value, size);
        }"""
    library = lan.folder / "old.so"
    compiler = ["cc", "-shared", "-fPIC", "-o", library, "-xc", "-"]
    subprocess.run(compiler, input=old_kernel.encode(), check=True)
    fit(lan, 0)
    monkeypatch.setenv("LD_PRELOAD", str(library))
    lan.start(0, options=RADIO)
    lan.says(0, "before Linux 5.7, --radio needs the capability CAP_NET_RAW")
