"""A live source's log is refused, and other files go in beside that source."""

import socket
import subprocess
import time

import pytest
from calls import Caller
from client.scripted import ScriptedCraft, serving
from feeder.feeding import broadcast, finish, listening, report, says, spooled, write_table
from readers.eight_rows import until
from readers.sentences import T, tagged, vdm
from readers.traffic import sailing

from wakemap.feeder.replays import FED_BEFORE
from wakemap.readers import read_file

pytestmark = pytest.mark.long


def log_of(path, lines):
    path.write_bytes(b"\n".join(lines))
    return path


@pytest.mark.parametrize("fate", ["saved", "still running", "left on disk"])
def test_the_log_of_this_ledgers_live_source_is_refused(feed, tmp_path, fate):
    lines = [*map(report, range(5))]
    with serving(ScriptedCraft()) as craft:
        if fate == "left on disk":
            craft.run(craft.stop())
        process, address = listening(feed, craft)
        broadcast(lines, address)
        until(lambda: len(craft.rows()) + spooled(tmp_path) >= 5)
        if fate != "still running":
            process.terminate()
            finish(process)
        if fate == "left on disk":
            craft.run(craft.start())
        said = finish(feed(log_of(tmp_path / "log", lines), craft), code=1)
        assert "live source" in said["stderr"]
        assert finish(feed(tmp_path / "log", craft, "--as-new"))["saved"] == 5


def test_a_replay_by_udp_of_a_file_that_this_ledger_has_fed_is_not_counted_again(feed, tmp_path):
    lines = [*map(report, range(5))]
    with serving(ScriptedCraft()) as craft:
        assert finish(feed(log_of(tmp_path / "log", lines), craft))["saved"] == 5
        process, address = listening(feed, craft)
        broadcast([*lines, report(5)], address)
        until(lambda: T + 5 in craft.rows())
        process.terminate()
        assert finish(process)["skipped"] == {FED_BEFORE: 5}
    assert craft.rows() == list(range(T, T + 6))
    [aside] = tmp_path.rglob("aside-*.csv")
    assert read_file(aside).reports.t.tolist() == list(range(T, T + 5))


def replay_another_ledgers_file(feed, fleet, tmp_path, lines):
    """By TCP, with two more rows. Gives what was skipped, and the fleet's count."""
    log, caller = log_of(tmp_path / "log", lines), Caller(fleet.running)
    assert finish(feed(log, fleet.folder, "--state-dir", tmp_path / "other"))["saved"] == 5
    others = report(20, lon=-4.2), report(100)
    with socket.create_server(("127.0.0.1", 0)) as server:
        process = feed("tcp://{}:{}".format(*server.getsockname()), fleet.folder)
        with server.accept()[0] as receiver:
            receiver.sendall(b"\n".join([*lines, *others, b""]))
            until(lambda: caller.status()["measurements"] >= 7)
            process.terminate()
            return finish(process)["skipped"], caller.status()["measurements"]


def test_a_replay_by_tcp_of_another_ledgers_file_is_not_counted_again(feed, make_fleet, tmp_path):
    lines = [tagged(vdm(speed=0, second=s), T + s).encode() for s in range(0, 50, 10)]
    assert replay_another_ledgers_file(feed, make_fleet(3), tmp_path, lines) == ({FED_BEFORE: 5}, 7)


@pytest.mark.parametrize("apart_s", [1, 9])
def test_nor_is_that_of_a_file_that_has_no_vessel_twice(feed, make_fleet, tmp_path, apart_s):
    lines = [report(apart_s * vessel) for vessel in range(5)]
    assert replay_another_ledgers_file(feed, make_fleet(3), tmp_path, lines) == ({FED_BEFORE: 5}, 7)


def test_one_ledger_feeds_two_such_files_of_the_same_hours(feed, make_fleet, tmp_path):
    fleet = make_fleet(3)
    for first in 0, 50:
        lines = [report(s, lon=-4 + s % 7 / 500) for s in range(first, 1000 - 2 * first, 100)]
        assert finish(feed(log_of(tmp_path / f"{first}", lines), fleet.folder))["saved"] >= 9


def test_a_live_radars_log_is_refused_from_any_ledger_but_a_second_radars_is_not(
    feed, make_fleet, tmp_path
):
    fleet, to = make_fleet(3), ("--state-dir", tmp_path / "other")
    process = feed("-", fleet.folder, stdin=subprocess.PIPE)
    says(process, "Reading")
    frame = sailing([0] * 3, every_s=1, for_s=8, lon=-4, lat=53.8)
    frame["time"] += int(time.time()) - T
    for t, scan in frame.groupby("time"):
        time.sleep(max(t - time.time(), 0))
        scan.to_csv(process.stdin, index=False, header=t == frame.time.min())
        process.stdin.flush()
    assert finish(process)["saved"] == 24
    frame.to_csv(log := tmp_path / "log.csv", index=False)
    assert "live source" in finish(feed(log, fleet.folder, *to), code=1)["stderr"]
    frame.assign(lon=frame.lon + (frame.track == 3) * 0.05).to_csv(log, index=False)
    assert finish(feed(log, fleet.folder, *to))["saved"] == 24


def test_files_of_other_hours_water_sensors_or_fleets_go_in_beside_a_live_source(feed, tmp_path):
    path, lines = tmp_path / "log", [*map(report, range(5))]
    with serving(ScriptedCraft()) as craft:
        process, address = listening(feed, craft)
        broadcast(lines, address)
        until(lambda: len(craft.rows()) == 5)
        assert finish(feed(log_of(path, map(report, range(-9, 0))), craft))["saved"] == 9
        process.terminate()
        finish(process)
        for others in map(report, range(5, 10)), (report(i, lon=-4.1) for i in range(5)):
            assert finish(feed(log_of(path, others), craft))["saved"] == 5
        path.write_text(f"t,lon,lat,vx,vy,track\n{T + 1},-4,53.8,5,0,7")
        assert finish(feed(path, craft))["saved"] == 1
        craft.fleet = "another"
        assert finish(feed(log_of(path, lines), craft))["saved"] == 5


def test_real_craft_refuse_the_log_of_another_ledgers_live_ais(feed, make_fleet, tmp_path):
    def scan(t, second):
        fields = {"lat": 53.8 + second * 4.6e-5, "course": 0, "speed": 10, "second": t % 60}
        return [tagged(vdm(mmsi=367000000 + v, **fields), t).encode() for v in range(3)]

    fleet, lines, to = make_fleet(3), [], ("--state-dir", tmp_path / "other")
    process, address = listening(feed, fleet.folder)
    for second in range(8):
        lines += scan(int(time.time()), second)
        broadcast(lines[-3:], address)
        time.sleep(1)
    until(lambda: Caller(fleet.running).status()["measurements"] == 24)
    yesterdays = [line for s in range(8) for line in scan(int(time.time()) - 86_400 + s, s)]
    assert finish(feed(log_of(tmp_path / "old", yesterdays), fleet.folder, *to))["saved"] == 24
    process.terminate()
    finish(process)
    said = finish(feed(log_of(tmp_path / "log", lines), fleet.folder, *to), code=1)
    assert "live source" in said["stderr"]


def test_a_young_log_that_another_ledger_has_followed_is_not_counted_again(
    feed, make_fleet, tmp_path
):
    fleet, now = make_fleet(3), int(time.time())
    lines = [tagged(vdm(mmsi=367000000 + n, second=(now + n) % 60), now + n) for n in range(-5, 0)]
    log = log_of(tmp_path / "log", [*map(str.encode, lines), b""])
    for ledger in "ann", "bob":
        with subprocess.Popen(["tail", "-f", log], stdout=subprocess.PIPE) as tail:
            process = feed("-", fleet.folder, "--state-dir", tmp_path / ledger, stdin=tail.stdout)
            says(process, "Ctrl-C")
            tail.kill()
        process.communicate(timeout=60)
    assert Caller(fleet.running).status()["measurements"] == 5
    [aside] = tmp_path.glob("bob/aside-*.csv")
    assert len(read_file(aside).reports) == 5


def test_a_file_warns_while_its_craft_do_not_hear_the_whole_fleet(feed, make_fleet, tmp_path):
    fleet, to = make_fleet(4), ("--craft", "craft-000")
    assert not finish(feed(write_table(tmp_path / "a.csv", 9), fleet.folder, *to))["warnings"]
    fleet.kill(3)
    until(lambda: b"wakemap_unreachable_craft 1.0" in Caller(fleet.running).get("/metrics")[1])
    [warning] = finish(feed(write_table(tmp_path / "a.csv", 20), fleet.folder, *to))["warnings"]
    assert warning.startswith("1 of the fleet's craft") and "count twice" in warning


def test_moored_rows_of_an_outage_count_once_as_a_file_grows_and_is_replayed(
    feed, make_fleet, tmp_path
):
    def scan(s, speed):
        fields = {"lon": -4 + min(s, 100) * 7.83e-5, "speed": speed, "second": s % 60}
        lines = (vdm(mmsi=367000000 + v, lat=53.8 + v / 500, **fields) for v in range(4))
        return [tagged(line, T + s).encode() for line in lines]

    fleet, to = make_fleet(3), ("--state-dir", tmp_path / "other")
    lines = [line for s in range(0, 101, 10) for line in scan(s, 10)]
    moored = [line for s in range(3000, 3600, 100) for line in scan(s, 0)]
    for some, saved in (moored[:12], 56), (moored, 12):
        said = finish(feed(log_of(tmp_path / "log", [*lines, *some, b""]), fleet.folder, *to))
        assert said["saved"] == saved
    process, address = listening(feed, fleet.folder)
    broadcast([*moored, report(9000)], address)
    until(lambda: Caller(fleet.running).status()["measurements"] > 68)
    process.terminate()
    assert finish(process)["skipped"] == {FED_BEFORE: 24}


@pytest.mark.parametrize("speed", [0, 10])
def test_a_files_lone_last_row_counts_once_in_another_ledgers_replay(
    feed, make_fleet, tmp_path, speed
):
    def line(s, vessel, speed=10):
        fields = {"lon": -4 + s % 1000 * 7.83e-5, "lat": 53.8 + vessel / 500, "second": s % 60}
        return tagged(vdm(mmsi=367000000 + vessel, speed=speed, **fields), T + s).encode()

    fleet, lone = make_fleet(3), line(6000, 9, speed)
    lines = [line(s, vessel) for s in range(0, 101, 10) for vessel in range(4)]
    log = log_of(tmp_path / "log", [*lines, lone, b""])
    assert finish(feed(log, fleet.folder, "--state-dir", tmp_path / "other"))["saved"] == 45
    process, address = listening(feed, fleet.folder)
    broadcast([lone, report(9000)], address)
    until(lambda: Caller(fleet.running).status()["measurements"] > 45)
    process.terminate()
    assert finish(process)["skipped"] == {FED_BEFORE: 1}
