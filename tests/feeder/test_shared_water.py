"""Feeds on real craft that hear the same AIS, or are given the same file."""

import random
import subprocess
import time

import pytest
from calls import Caller
from feeder.feeding import broadcast, finish, listening, write_table
from feeder.harbour import OFF_S, Harbour
from readers.eight_rows import WAKEMAP, until
from readers.sentences import framed, vdm
from tools import need

from wakemap.area import Area

pytestmark = pytest.mark.long
LEFT = "in water that another feed owns"


def test_vessels_are_right_from_receivers_that_move_through_faults(make_fleet, tmp_path):
    need("faketime")
    fleet = make_fleet(6, Area(width_m=10_000, height_m=10_000), cuttable=True)
    with Harbour(fleet, tmp_path, 4 * 50 + 2 * OFF_S, ranges=(0.6, 0.9)) as harbour:
        readings = dict(harbour.go_through_faults(50))
    assert readings["clock steps"] == pytest.approx([1, 1], abs=0.1), readings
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


def test_a_radar_beside_ais_counts_each_vessel_once_and_those_without_ais_too(feed, make_fleet):
    """The kinds are compared once both have watched for two minutes."""
    fleet = make_fleet(3)
    _, address = listening(
        feed, fleet.folder, "--craft", "craft-000", "--radar-at", "-4,53.8", "--range-m", "3000"
    )
    for second in range(135):
        lines = [framed("RATTM,99,1.6,180.0,T,0.0,0.0,T,,,N,,T,,,A")]  # A buoy shows the range.
        for vessel in range(12):
            north_m = 300 + 100 * vessel + second * 5.144
            lines.append(
                framed(f"RATTM,{vessel:02},{north_m / 1852:.4f},0.0,T,10.0,0.0,T,,,N,,T,,,A")
            )
            if vessel % 3:
                report = {"lat": 53.8 + north_m / 111_300, "course": 0, "second": 60}
                lines.append(vdm(mmsi=367000000 + vessel, **report))
        broadcast(map(str.encode, lines), address)
        time.sleep(1)
    time.sleep(2)
    subprocess.run([*WAKEMAP, "settle", "--fleet", fleet.folder], check=True)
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


@pytest.mark.parametrize("seed", range(2))
def test_a_growing_file_that_is_fed_among_kills_counts_once(seed, feed, make_fleet, tmp_path):
    rng, fleet, path = random.Random(seed), make_fleet(4), tmp_path / "a.csv"
    text, caller = write_table(path, 30_000).read_text(), Caller(fleet.running, 3)
    for cut in sorted(rng.sample(range(2000, len(text)), 5)):
        path.write_text(text[:cut])
        before, process = caller.status()["measurements"], feed(path, fleet.folder)
        until(lambda p=process, n=before: caller.status()["measurements"] > n or p.poll() == 0)
        if (victim := rng.randrange(5)) < 3:
            fleet.kill(victim)
            fleet.start(victim)
        process.kill()
        process.wait()
    path.write_text(text)
    finish(feed(path, fleet.folder))
    assert (
        "--as-new" in finish(feed(path, fleet.folder, "--state-dir", tmp_path / "bob"), 1)["stderr"]
    )
    until(lambda: caller.status()["measurements"] >= 30_000)
    time.sleep(2)
    assert caller.status()["measurements"] == 30_000
