"""`wakemap feed` as its own process, against a scripted craft and against a real fleet."""

import gzip
import json
import os
import signal
import socket
import subprocess
import sys

import pytest
from click.testing import CliRunner
from client.scripted import ScriptedCraft, serving
from sensors.eight_rows import until
from sensors.sentences import T, tagged, vdm

from wakemap import Operator
from wakemap.cli import patterns, status, velocity


def write_table(path, rows):
    """Vessels that sail east at 5 m/s. Row i has the time T + i."""
    lines = [
        f"{T + i},{1000 + 5 * (i % 2000)},{9000 + i % 7 * 20},5,0,{i // 2000}-{i % 7}"
        for i in range(rows)
    ]
    path.write_text("\n".join(["t,x,y,vx,vy,track", *lines]))
    return path


@pytest.fixture
def feed(tmp_path):
    """Starts the command. `where` is a scripted craft or a fleet's folder."""
    started = []

    def start(source, where, *options):
        target = ["--api", where.api] if isinstance(where, ScriptedCraft) else ["--fleet", where]
        process = subprocess.Popen(
            [sys.executable, "-m", "wakemap", "feed", source, *target, "--json", *options],
            env=os.environ | {"XDG_STATE_HOME": str(tmp_path), "WAKEMAP_SENSOR_KEY": "key"},
            stdout=subprocess.PIPE,
            stderr=subprocess.PIPE,
            text=True,
        )
        started.append(process)
        return process

    yield start
    for process in started:
        process.kill()
        process.communicate()


def finish(process, code=0):
    out, err = process.communicate(timeout=60)
    assert process.returncode == code, err
    return json.loads(out or "{}") | {"stderr": err}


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


def test_a_second_feed_of_the_same_rows_is_turned_away_while_the_first_runs(feed, tmp_path):
    table = write_table(tmp_path / "a.csv", 400)
    with serving(ScriptedCraft(["stall"])) as craft:
        first = feed(table, craft)
        until(lambda: len(craft.folded) == 2)
        assert "another `wakemap feed`" in finish(feed(table, craft), code=1)["stderr"]
        first.terminate()
        assert "Run it again" in finish(first, code=1)["stderr"]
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


def report(i):
    return tagged(vdm(mmsi=367000000 + i), T + i).encode()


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
