"""`wakemap feed` as its own process, against a scripted craft and against a real fleet."""

import gzip
import itertools
import json
import os
import re
import signal
import socket
import subprocess
import sys

import pytest
from calls import Caller
from click.testing import CliRunner
from client.scripted import ScriptedCraft, serving
from feeder.feeding import broadcast, finish, listening, report, spooled, write_table
from readers.eight_rows import WAKEMAP, until
from readers.sentences import T, tagged, vdm

from wakemap import Operator
from wakemap.cli import patterns, status, velocity


def test_a_feed_killed_with_batches_in_doubt_counts_every_row_once(feed, tmp_path):
    table = write_table(tmp_path / "a.csv", 4000)
    script = ["saved", "stall", "stall-lost", "absent", "cut", "cut-early"]
    with serving(ScriptedCraft(script)) as craft:
        for folds in (5, 9):
            process = feed(table, craft)
            # Killed after the fold and before the reply.
            craft.on_fold = lambda p=process, n=folds: len(craft.folded) >= n and p.kill()
            assert process.wait(60) == -signal.SIGKILL
        craft.on_fold = lambda: None
        craft.release()
        summary = finish(feed(table, craft))
    assert summary["saved"] + summary["saved_earlier"] == 4000
    assert craft.rows() == list(range(T, T + 4000))


def test_a_file_that_has_grown_and_been_packed_adds_only_its_new_rows(feed, tmp_path):
    with serving(ScriptedCraft()) as craft:
        finish(feed(write_table(tmp_path / "a.csv", 250), craft))
        grown = tmp_path / "b.csv.gz"
        grown.write_bytes(gzip.compress(write_table(tmp_path / "a.csv", 300).read_bytes()))
        summary = finish(feed(grown, craft))
        assert (summary["saved_earlier"], summary["saved"]) == (250, 50)
        assert craft.rows() == list(range(T, T + 300))
        assert finish(feed(grown, craft, "--again"))["saved"] == 300


def test_a_second_feed_of_a_ledger_waits_while_the_first_runs(feed, tmp_path):
    table = write_table(tmp_path / "a.csv", 400)
    with serving(ScriptedCraft(["stall"])) as craft:
        first = feed(table, craft)
        until(lambda: len(craft.folded) == 2)
        second, hasty = feed(table, craft), feed(table, craft, "--patience", "1")
        assert "another `wakemap feed`" in finish(hasty, code=1)["stderr"]
        assert "another `wakemap feed`" in second.stderr.readline()
        first.terminate()
        assert "Run it again" in finish(first, code=1)["stderr"]
        craft.release()
        assert finish(second)["saved"] == 200
    assert len(craft.rows()) == 400


def test_rows_of_unknown_fate_are_reported_and_never_sent_again(feed, tmp_path):
    table = write_table(tmp_path / "a.csv", 300)
    with serving(ScriptedCraft(["unknown"])) as craft:
        assert [finish(feed(table, craft), code=1)["unknown"] for _ in range(2)] == [200, 200]
    assert len(craft.calls) == 2


def test_a_craft_that_cannot_save_gets_no_share(feed, tmp_path):
    with serving(ScriptedCraft()) as cut_off, serving(ScriptedCraft()) as well:
        cut_off.can_save = False
        finish(feed(write_table(tmp_path / "a.csv", 300), cut_off, "--api", well.api))
    assert [t for batch in well.folded for t in batch["t"]] == list(range(T, T + 300))


def test_live_reports_outlast_a_craft_out_of_range_and_a_restart_of_the_feed(feed):
    with socket.socket(type=socket.SOCK_DGRAM) as radio, serving(ScriptedCraft()) as craft:
        with socket.socket(type=socket.SOCK_DGRAM) as probe:
            probe.bind(("127.0.0.1", 0))
            address = probe.getsockname()
        url = "udp://{}:{}".format(*address)
        process = feed(url, craft)
        assert "Reading" in process.stderr.readline()
        for data in (report(0), report(0), report(1)[:40], report(1)[40:] + b"\r\n" + report(2)):
            radio.sendto(data, address)
        until(lambda: len(craft.rows()) == 3)

        craft.can_save, craft.chance = False, lambda: "stall"
        radio.sendto(report(3), address)
        until(lambda: craft.stalled)
        radio.sendto(report(4), address)
        assert "Waiting" in process.stderr.readline()
        process.kill()
        process.wait()

        craft.can_save, craft.chance = True, lambda: "saved"
        craft.release()
        process = feed(url, craft)
        until(lambda: len(craft.rows()) == 5)
        process.terminate()
        assert finish(process)["saved"] == 2
    assert craft.rows() == list(range(T, T + 5))


def test_each_cause_of_a_refusal_is_printed_as_the_craft_gives_it(feed):
    with serving(ScriptedCraft()) as craft:
        craft.can_save = False
        process, address = listening(feed, craft)
        broadcast([report(0)], address)
        assert "no keepers" in process.stderr.readline()
        craft.can_save, craft.chance = True, lambda: "refused"
        assert "refused" in process.stderr.readline()
        craft.chance = lambda: "saved"
        assert "Going on" in process.stderr.readline()


@pytest.mark.skipif(os.geteuid(), reason="only root can mount a small disk")
def test_a_feed_on_a_full_card_exits_with_the_cause(tmp_path):
    fill = f"""mount -t tmpfs -o size=1m card {tmp_path}
        (until [ -s {tmp_path}/live-*.mark -a -s {tmp_path}/*.memo ]; do sleep 0.1; done
        cat /dev/zero > {tmp_path}/full) & exec "$@" """
    with serving(ScriptedCraft()) as craft, socket.socket(type=socket.SOCK_DGRAM) as probe:
        probe.bind(("127.0.0.1", 0))
        address = probe.getsockname()
        probe.close()
        command = [
            "feed",
            "udp://{}:{}".format(*address),
            "--api",
            craft.api,
            "--state-dir",
            tmp_path,
        ]
        process = subprocess.Popen(
            ["unshare", "-m", "sh", "-c", fill, "sh", *WAKEMAP, *command],
            env=os.environ | {"WAKEMAP_SENSOR_KEY": "key"},
            stderr=subprocess.PIPE,
            text=True,
        )
        seconds = itertools.count()
        until(
            lambda: (
                broadcast([tagged(vdm(speed=0), T + 60 * next(seconds)).encode()], address)
                or process.poll() is not None
            )
        )
    assert process.returncode == 1
    assert re.search("(is full|No space left).*--state-dir", process.communicate()[1])


def test_a_tcp_source_is_dialled_again_when_it_hangs_up(feed):
    with socket.create_server(("127.0.0.1", 0)) as receiver, serving(ScriptedCraft()) as craft:
        receiver.settimeout(60)
        process = feed("tcp://{}:{}".format(*receiver.getsockname()), craft)
        for data in (report(0) + b"\r\n" + report(1)[:40], report(0) + b"\n" + report(2) + b"\n"):
            with receiver.accept()[0] as connection:
                connection.sendall(data)
        until(lambda: len(craft.rows()) == 2)
        process.terminate()
        assert finish(process)["skipped"] == {"damaged line": 1, "repeated report": 1}
    assert craft.rows() == [T, T + 2]


@pytest.mark.long
def test_a_real_fleet_counts_a_file_once_through_kills_and_the_commands_show_it(
    feed, make_fleet, tmp_path
):
    fleet, rows = make_fleet(4), 60_000
    table = write_table(tmp_path / "a.csv", rows)
    with Operator.of_fleet(fleet.folder, "craft-000") as operator:
        process = feed(table, fleet.folder)
        next(advanced for advanced in operator.watch() if max(advanced.values()) > 2)
        fleet.kill(1)
        process.kill()
        process.wait()
        process = feed(table, fleet.folder)
        fleet.start(1)
        summary = finish(process)
        assert summary["saved"] + summary["saved_earlier"] == rows
        fleet.wait_ready()
        for member in fleet.running.craft:
            with Operator.of_fleet(fleet.folder, member.name) as other:
                operator.include(other.status()["token"])
        assert operator.status()["measurements"] == rows
        found = operator.velocity(x=[[6000, 39000]], y=[[9060, 39000]]).heaviest()
    assert found.vx.tolist()[0] == pytest.approx([5, float("nan")], abs=0.2, nan_ok=True)

    def run(module, *arguments):
        result = CliRunner().invoke(module.command, [*arguments, "--fleet", str(fleet.folder)])
        assert result.exit_code == 0, result.output
        return result.output

    assert "9.7 kn   090°T" in run(patterns)
    lon, lat = fleet.running.area.to_lonlat(6000, 9060)
    assert "9.7 kn   090°T" in run(velocity, f"{lon},{lat}")
    fleet.kill(3)
    assert "60,000" in run(status)
    assert json.loads(run(status, "--json"))["no_answer"] == ["craft-003"]


def test_a_second_live_feed_neither_takes_nor_doubles_the_rows_of_the_first(feed):
    with socket.create_server(("127.0.0.1", 0)) as receiver, serving(ScriptedCraft()) as craft:
        _, address = listening(feed, craft)
        udp, tcp = "udp://{}:{}".format(*address), "tcp://{}:{}".format(*receiver.getsockname())
        assert "lose its rows" in finish(feed(udp, craft, "--dry-run"), 1)["stderr"]
        assert "Reading" in feed(tcp, craft).stderr.readline()
        assert "count twice" in finish(feed(tcp, craft), 1)["stderr"]
        broadcast([report(0)], address)
        until(lambda: craft.rows() == [T])


@pytest.mark.long
def test_reports_heard_before_any_craft_answers_survive_a_kill(feed, tmp_path):
    with serving(ScriptedCraft()) as craft:
        craft.run(craft.stop())
        process, address = listening(feed, craft)
        broadcast(map(report, range(5)), address)
        assert "no craft answers" in process.stderr.readline()
        until(lambda: spooled(tmp_path) == 5)
        process.kill()
        process.wait()
        craft.run(craft.start())
        for saved in 5, 0:
            process, _ = listening(feed, craft, address=address)
            until(lambda: len(craft.rows()) == 5)
            process.terminate()
            assert finish(process)["saved"] == saved
    assert craft.rows() == list(range(T, T + 5))


@pytest.mark.long
def test_a_live_feed_outlasts_a_rotation_of_its_key(feed, make_fleet, tmp_path):
    fleet, key_file = make_fleet(3), tmp_path / "sensor.key"
    key_file.write_text(fleet.running.sensor_key)
    caller = Caller(fleet.running)
    process, address = listening(feed, fleet.folder, "--craft", "craft-000", "--key-file", key_file)
    broadcast([report(0)], address)
    until(lambda: caller.status()["measurements"] == 1)
    for step in "--new", "--drop-old":
        subprocess.run([*WAKEMAP, "keys", fleet.folder, step, "sensor"], check=True)
    until(lambda: caller.write("POST", "/v1/feeds")[0] == 401)
    broadcast([report(1), report(2)], address)
    assert "key" in next(line for line in process.stderr if "Waiting" in line)
    key_file.write_text((fleet.folder / "sensor.key").read_text())
    until(lambda: caller.status()["measurements"] == 3)
    process.terminate()
    assert finish(process)["saved"] == 3


@pytest.mark.long
def test_a_report_that_comes_again_at_once_is_not_taken_for_its_own_copy(feed, make_fleet):
    fleet = make_fleet(3)
    process, address = listening(feed, fleet.folder, "--craft", "craft-000")
    for minute in range(3):  # A moored vessel, in a log that is replayed fast.
        broadcast([tagged(vdm(speed=0), T + 60 * minute).encode()], address)
        until(lambda rows=minute + 1: Caller(fleet.running).status()["measurements"] == rows)
    process.terminate()
    assert finish(process)["saved"] == 3


@pytest.mark.long
def test_a_large_file_is_read_in_bounded_memory_and_an_endless_line_is_refused(tmp_path):
    def dry_run(path):
        peak = "atexit.register(lambda: print(open('/proc/self/status').read(), file=sys.stderr))"
        script = f"import atexit, sys, wakemap.cli; {peak}; wakemap.cli.main()"
        command = [sys.executable, "-c", script, "feed", path, "--dry-run"]
        done = subprocess.run(command, stdout=subprocess.DEVNULL, stderr=subprocess.PIPE, text=True)
        return done.returncode, int(done.stderr.split("VmHWM:")[1].split()[0]) / 1000

    small, large = (dry_run(write_table(tmp_path / "a.csv", rows)) for rows in (200_000, 600_000))
    with (tmp_path / "line.csv").open("w") as line:
        line.truncate(1_500_000_000)
    endless = dry_run(tmp_path / "line.csv")
    assert (small[0], large[0], endless[0]) == (0, 0, 1)
    assert max(large[1], endless[1]) < small[1] + 15
