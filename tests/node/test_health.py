"""What operators are told of lossy links, of craft that are cut off, and of silent receivers."""

import json
import re
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from calls import eventually, rows
from machines import WAKEMAP, Machines

from wakemap.cli._health import print_table
from wakemap.node.links.losses import Losses

HOSTS = "10.7.0.1", "10.7.0.2", "10.7.0.3"


@pytest.fixture
def lan(tmp_path):
    with Machines(tmp_path) as machines:
        for machine, host in enumerate(HOSTS):
            machines.address(machine, host)
        machines.init(",".join(HOSTS))
        yield machines


def lose(lan, machine, percent, hook):
    lan.sh(
        machine,
        f"nft 'add table t; add chain t {hook}s {{ type filter hook {hook} priority 0; }};"
        f" add rule t {hook}s udp dport 7402-7403 numgen random mod 100 <= {percent - 1} drop'",
    )


def ask(lan, craft, *words):
    return lan.wakemap(*words, "--fleet", lan.fleet, "--craft", f"craft-00{craft}")


def members(lan, craft):
    return lan.at_hub(lambda: lan.caller(HOSTS[craft]).get("/v1/fleet"))[1]["craft"]


LOSSY = {
    f"{link}, {way}": (options, hooks)
    for link, options in (("direct", []), ("radio", ["--radio", "lan"]))
    for way, hooks in (("in", "input"), ("out", "output"), ("both ways", "input output"))
}


@pytest.mark.long
@pytest.mark.parametrize(("options", "hooks"), LOSSY.values(), ids=LOSSY)
def test_a_lossy_link_is_shown_and_given_as_the_cause(lan, options, hooks):
    lan.start(0, 1, 2, options=options)
    lan.joins(*HOSTS)
    eventually(lambda: all(c["link_loss"] == c["behind_s"] == 0 for c in members(lan, 0)))
    for hook in hooks.split():
        lose(lan, 2, 85, hook)
    eventually(lambda: 0.7 <= (members(lan, 0)[2]["link_loss"] or 0) <= 1, within_s=90)
    assert [craft["link_loss"] for craft in members(lan, 0)[:2]] == [0, 0]
    eventually(lambda: re.search(r"craft-002 .* ([7-9]|10)0%", ask(lan, 2, "status").stdout))

    caller = lan.caller(HOSTS[2])

    def refusal(_):
        status, reply, _ = lan.at_hub(lambda: caller.write("POST", "/v1/feeds"))
        if status == 201:
            path = f"/v1/feeds/{reply['feed']}/batches/1"
            status, reply, _ = lan.at_hub(lambda: caller.write("PUT", path, rows()))
        return reply["error"] if status in (429, 503) else None

    with ThreadPoolExecutor(8) as sensors:
        causes = eventually(lambda: set(sensors.map(refusal, range(8))) - {None})
    for why in causes:
        assert re.search(r"links lose \d+%", why) and "overloaded" not in why

    lan.sh(2, "nft flush ruleset")
    eventually(lambda: all(c["link_loss"] == c["behind_s"] == 0 for c in members(lan, 0)), 120)


def test_a_lossy_link_stays_lossy_through_a_long_gap_and_an_idle_one_is_forgotten():
    losses = Losses(taken=2, missed=12)
    shares = [losses.review() for _ in range(12)]
    assert shares[:7] == pytest.approx([12 / 14] * 7)
    assert shares[-1] is None


@pytest.mark.long
def test_a_craft_that_is_cut_off_says_how_old_its_news_is(lan):
    lan.start(0, 1, 2)
    lan.joins(*HOSTS)
    assert "cut off" not in ask(lan, 2, "patterns").stdout
    lose(lan, 2, 100, "input")
    eventually(lambda: members(lan, 2)[2]["behind_s"] >= 8)
    told = r"craft-002 is cut off from 2 of 2 .* Its news of them is at least [\d s to]+ s old"
    for words in ["patterns"], ["velocity", "--x", 1200, "--y", 31000]:
        assert re.search(told, ask(lan, 2, *words).stdout)
        as_json = ask(lan, 2, *words, "--json")
        assert re.search(told, as_json.stderr) and json.loads(as_json.stdout)["digest"]
    assert 8 <= members(lan, 2)[0]["news_age_s"] < 120
    assert re.search(r"craft-002 .* over \d+ s", ask(lan, 2, "status").stdout)


@pytest.mark.long
def test_a_craft_whose_clock_is_wrong_is_named(lan):
    def save(craft, ago_s):
        batch = rows(t=[time.time() - ago_s] * 3)
        token = lan.at_hub(lambda: lan.caller(HOSTS[craft]).save(batch))["token"]
        lan.at_hub(lambda: lan.caller(HOSTS[2]).status(token))

    lan.start(0, 1, 2)
    eventually(lambda: ask(lan, 2, "status").returncode == 0)
    eventually(lambda: all(c["confirmed"] and c["reachable"] for c in members(lan, 2)))
    save(0, 7300)
    save(1, 0)
    for command in "status", "patterns":
        said = re.findall("The rows of .*", ask(lan, 2, command).stdout)
        assert said == ["The rows of craft-000 are dated 2 h behind the fleet's. Check its clock."]
    for _ in range(2):  # A craft doubts one leap.
        save(0, 0)
    eventually(lambda: "clock" not in ask(lan, 2, "status").stdout)


@pytest.mark.long
def test_status_says_when_each_receiver_last_heard_anything(lan):
    lan.start(0, 1, 2)
    lan.joins(*HOSTS)
    live = "feed", "udp://:10110", "--fleet", lan.fleet, "--craft", "craft-001", "--state-dir", "s"
    feed = lan.enter_context(subprocess.Popen([*lan.inside(1), *WAKEMAP, *live]))
    lan.callback(feed.kill)
    eventually(lambda: members(lan, 0)[1]["receiver_silent_s"] == 60, within_s=100)
    table = ask(lan, 0, "status").stdout
    assert re.search(r"craft-000 .* \(no live feed\)\ncraft-001 .* over 60 s ago", table)
    lan.sh(1, "bash -c 'echo \\$GPTXT,01,01,02,ok*49 > /dev/udp/127.0.0.1/10110'")
    eventually(lambda: re.search("craft-001 .* within a minute", ask(lan, 0, "status").stdout))


def test_a_craft_whose_packets_come_but_no_news_of_it_has_a_row(capsys):
    print_table([{"name": "craft-001", "retired": False, "news_age_s": None, "link_loss": 0.8}])
    assert capsys.readouterr().out.split()[-6:] == ["craft-001", "never", "80%", "?", "?", "?"]
