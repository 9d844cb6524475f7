"""Feeds on real craft that hear the same AIS, or are given the same file."""

import random
import signal
import subprocess
import time
from collections import Counter

import pytest
from calls import Caller, eventually
from feeder.feeding import HEADER, ais_rows, boat_log, broadcast, finish, listening, write_table
from feeder.harbour import OFF_S, Harbour
from readers.eight_rows import WAKEMAP, until
from readers.sentences import framed, vdm
from tools import need

from wakemap.area import Area
from wakemap.client import Operator

pytestmark = pytest.mark.long
LEFT = "in water that another feed owns"


def test_vessels_are_right_from_receivers_that_move_through_faults(make_fleet, tmp_path):
    need("faketime")
    fleet = make_fleet(6, Area(width_m=10_000, height_m=10_000), cuttable=True)
    with Harbour(fleet, tmp_path, 4 * 50 + 2 * OFF_S, ranges=(0.6, 0.9)) as harbour:
        readings = dict(harbour.go_through_faults(50))
    assert readings == dict.fromkeys(readings, pytest.approx([1, 1], abs=0.1))
    assert all(summary["waiting"] == 0 for summary in harbour.summaries)


@pytest.mark.parametrize("fault", ["craft", "feed", "receiver"])
def test_a_neighbour_takes_over_silent_water_from_what_it_has_kept(fault, feed, make_fleet):
    """Both hear five vessels. A sixth is heard by the second alone, in water of its own."""
    fleet, sent = make_fleet(4), []
    caller = Caller(fleet.running, 3)
    started = [listening(feed, fleet.folder, "--craft", f"craft-00{i}") for i in range(2)]
    (owner, first), (neighbour, second) = started

    def hear(seconds, *addresses):
        for _ in range(seconds):
            fields = {"lat": 53.8 + len(sent) * 1e-5, "second": 60, "speed": 2.2, "course": 0}
            broadcast([vdm(mmsi=367000000 + v, **fields).encode() for v in range(5)], *addresses)
            if second in addresses:
                broadcast([vdm(mmsi=367000009, lon=-4.2, **fields).encode()], second)
            sent.append(5 + (second in addresses))
            time.sleep(1)

    hear(8, first)
    hear(8, first, second)
    until(lambda: caller.status()["measurements"] >= sum(sent))
    assert caller.status()["measurements"] == sum(sent)
    {"craft": lambda: fleet.kill(0), "feed": owner.kill, "receiver": lambda: None}[fault]()
    hear(65, second)
    until(lambda: caller.status()["measurements"] >= sum(sent))
    assert caller.status()["measurements"] <= sum(sent) + 8 * 5
    neighbour.terminate()
    assert finish(neighbour)["saved"] >= 65 * 6 + 8
    subprocess.run([*WAKEMAP, "settle", "--fleet", fleet.folder], capture_output=True)
    with Operator.of_fleet(fleet.folder) as operator:
        area = operator.zone("all", x=[0, 4e4, 4e4, 0], y=[0, 0, 4e4, 4e4])
    assert area.vessels == pytest.approx(6, rel=0.1)


@pytest.mark.parametrize(
    "fault",
    [
        "backlog",
        "power cut",
        "backlog and power cut",
        "backlog, and its owner stays off after a power cut",
    ],
)
def test_shared_ais_loses_no_row_in_a_backlog_or_a_power_cut(fault, feed, make_fleet):
    """Each group of vessels has a course of its own, so its pattern counts its rows, and what one
    doubles cannot hide what another loses. Those that sail north and south share a square."""
    fleet = make_fleet(4)
    caller, began_s, sent, heard = Caller(fleet.running, 3), time.monotonic(), Counter(), Counter()
    started = [listening(feed, fleet.folder, "--craft", f"craft-00{i}") for i in range(2)]
    feeds, addresses = map(list, zip(*started, strict=True))

    def hear(seconds, hearers_by_course):
        for _ in range(seconds):
            for course, hearers in hearers_by_course.items():
                way, lines = 1j ** (1 - course // 90), []
                for vessel in range(8):
                    along_m = (
                        5000 * abs(way.real)
                        + 170 * (vessel - 4)
                        + 1.5 * (time.monotonic() - began_s)
                    )
                    at = 20_000 + 20_000j + way * along_m
                    lon, lat = map(float, fleet.running.area.to_lonlat(at.real, at.imag))
                    fields = {"lon": lon, "lat": lat, "second": 60, "speed": 2.9, "course": course}
                    lines.append(vdm(mmsi=367000000 + course + vessel, **fields).encode())
                broadcast(lines, *(addresses[i] for i in hearers))
                sent[course] += len(lines)
                heard[course] += len(lines) * len(hearers)
            time.sleep(1)

    def restart_feed(i):
        feeds[i], _ = listening(feed, fleet.folder, "--craft", f"craft-00{i}", address=addresses[i])

    hear(10, {0: [0, 1], 90: [0]})
    if "backlog" in fault:
        fleet.kill(1, signal.SIGTERM if fault == "backlog" else signal.SIGKILL)
        hear(12 if fault == "backlog" else 20, {0: [0, 1], 270: [1]})
    if fault == "backlog":
        fleet.start(1)
    else:
        for i in range(4):
            fleet.kill(i)
        for process in feeds:
            process.kill()
        for i in range("stays off" in fault, 4):
            fleet.start(i)
        if "stays off" in fault:
            restart_feed(1)
            hear(30, {180: [1], 270: [1]})
            fleet.start(0)
        for i in (0,) if "stays off" in fault else (1, 0) if "backlog" in fault else (0, 1):
            restart_feed(i)
    hear(4, {0: [0, 1], 90: [0]})
    fleet.wait_ready()
    # A report for which no owner vouches is kept for 95 s, and up to 28 s more among four craft.
    eventually(lambda: caller.status()["measurements"] >= sent.total(), within_s=95 + 28)
    for process in feeds:
        process.terminate()
    assert [finish(process)["waiting"] for process in feeds] == [0, 0]
    subprocess.run([*WAKEMAP, "settle", "--fleet", fleet.folder], check=True)
    counted, vessels = Counter(), Counter()
    for pattern in caller.get("/v1/patterns?period=all")[1]["patterns"]:
        counted[course := round(pattern["course"] / 90) * 90 % 360] += pattern["measurements"]
        vessels[course] += pattern["vessels"]
    assert sent <= counted <= heard
    assert vessels[0] + vessels[180] == pytest.approx(8, rel=0.1)  # Whenever that square was heard.


def test_a_radar_beside_ais_counts_each_vessel_once_and_those_without_ais_too(feed, make_fleet):
    fleet = make_fleet(3)
    _, address = listening(
        feed, fleet.folder, "--craft", "craft-000", "--radar-at", "-4,53.8", "--range-m", "3000"
    )
    for second in range(50):
        lines = []
        for vessel in range(second % 2, 12, 2):
            north_m = 300 + 150 * vessel + second * 5.144
            lines.append(
                framed(f"RATTM,{vessel:02},{north_m / 1852:.4f},0.0,T,10.0,0.0,T,,,N,,T,,,A")
            )
            if vessel % 3:
                report = {"lat": 53.8 + north_m / 111_300, "course": 0, "second": 60}
                lines.append(vdm(mmsi=367000000 + vessel, **report))
        broadcast(map(str.encode, lines), address)
        time.sleep(1)
    patterns = Caller(fleet.running).get("/v1/patterns?period=all")[1]["patterns"]
    assert sum(pattern["vessels"] for pattern in patterns) == pytest.approx(12, rel=0.1)


def test_another_ledgers_file_of_the_same_hours_and_water_is_refused(feed, make_fleet, tmp_path):
    fleet, table = make_fleet(4), tmp_path / "a.csv"

    def as_account(name, *options, code=0):
        return finish(feed(table, fleet.folder, "--state-dir", tmp_path / name, *options), code)

    write_table(table, 600)
    assert as_account("ann", "--craft", "craft-000")["saved"] == 600
    fleet.kill(0)
    subprocess.run(["find", fleet.running.craft[0].data, "-mindepth", "1", "-delete"], check=True)
    fleet.start(0)
    for first, rows in (0, 600), (300, 9), (590, 5000), (-5000, 5010):
        write_table(table, rows, first)
        assert "--as-new" in as_account("bob", "--craft", "craft-000", code=1)["stderr"]
    write_table(table, 700)
    assert as_account("ann")["saved"] == 100
    assert as_account("bob", "--as-new")["saved"] == 700
    write_table(table, 50, first=700)
    assert as_account("cat")["saved"] == 50
    table.write_text(write_table(table, 600).read_text().replace(",9", ",19"))
    assert as_account("dan")["saved"] == 600
    until(lambda: Caller(fleet.running, 1).status()["measurements"] == 2050)


def test_a_file_that_three_ledgers_feed_at_once_counts_once(feed, make_fleet, tmp_path):
    fleet, table = make_fleet(3), write_table(tmp_path / "a.csv", 6000)
    for craft in 1, 2:  # So none saves before all have asked.
        fleet.kill(craft)
    started = [feed(table, fleet.folder, "--state-dir", tmp_path / name) for name in "abc"]
    assert all("Waiting" in process.stderr.readline() for process in started)
    for craft in 1, 2:
        fleet.start(craft)
    said = [process.communicate(timeout=120)[1] for process in started]
    assert sorted(process.returncode for process in started) == [0, 1, 1]
    assert sum("--as-new" in text for text in said) == 2
    until(lambda: Caller(fleet.running).status()["measurements"] == 6000)


@pytest.mark.parametrize("seed", range(3))
def test_a_growing_file_that_is_fed_among_kills_counts_once(seed, feed, make_fleet, tmp_path):
    rng, fleet, path = random.Random(seed), make_fleet(4), tmp_path / "log"
    seconds = sorted(range(3000), key=lambda s: s + rng.uniform(0, 3))
    text = boat_log(5000, fix_at_s=2500) if seed % 2 else HEADER + ais_rows(seconds)
    caller = Caller(fleet.running, 3)
    for cut in [*sorted(rng.sample(range(2000, len(text)), 6)), len(text)]:
        path.write_text(text[:cut])
        before = caller.status()["measurements"]
        processes = [feed(path, fleet.folder) for _ in rng.sample("ab", rng.choice([1, 1, 2]))]
        if rng.random() < 0.6:
            until(
                lambda ps=processes, n=before: (
                    caller.status()["measurements"] > n or all(p.poll() is not None for p in ps)
                )
            )
        else:
            time.sleep(rng.uniform(0.5, 4))
        if (victim := rng.randrange(5)) < 3:
            fleet.kill(victim)
            fleet.start(victim)
        for process in processes:
            process.kill()
            process.wait()
    finish(feed(path, fleet.folder))
    other = finish(feed(path, fleet.folder, "--state-dir", tmp_path / "bob"), code=1)
    assert "--as-new" in other["stderr"]
    until(lambda: caller.status()["measurements"] >= 15_000)
    time.sleep(2)
    assert caller.status()["measurements"] == 15_000
