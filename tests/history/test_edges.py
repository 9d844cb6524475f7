"""Past days at the edges of a watch, in space and in time."""

import csv
import subprocess
import sys

import numpy as np
import pytest
from history.asking import station
from history.lanes import GRID, MONDAY
from open_bugs import require

from wakemap.client import Sensor

pytestmark = pytest.mark.long

DAY, START = "2026-01-05", GRID.start(MONDAY)
EVERY_S, SPEED = 300, 5.0
AN_HOUR = 3600 / EVERY_S
LANE_Y = 20 * GRID.square_m + 20
"""Just north of a row of squares' southern side."""
GATE = {"x": [6000, 6000], "y": [LANE_Y - 500, LANE_Y + 500]}


def rows(first_t, last_t):
    """A vessel leaves x = 4,000 every five minutes, and sails east for 4 km."""
    t, vessel = np.meshgrid(np.arange(first_t, last_t, 10.0), np.arange(3))
    vessel = t // EVERY_S - vessel
    x = 4000 + SPEED * (t - vessel * EVERY_S)
    t, x, vessel = (its.T[x.T < 8000] for its in (t, x, vessel))
    one = np.ones(len(t))
    track = vessel.astype(int) % 1000
    return {"t": t, "x": x, "y": LANE_Y * one, "vx": SPEED * one, "vy": 0 * one, "track": track}


def command(*words):
    line = [sys.executable, "-m", "wakemap", *words]
    require(subprocess.run(line, capture_output=True).returncode == 0)


def test_a_lane_just_inside_a_stated_watch_is_within_its_margin(make_fleet):
    fleet = make_fleet(3, shore=1)
    south, north = LANE_Y - 1000, LANE_Y + 60
    water = {"x": [3500, 8500, 8500, 3500], "y": [south, south, north, north]}
    with Sensor.of_fleet(fleet.folder) as sensor:
        for t in START + 8 * 3600 + EVERY_S * np.arange(48):
            watch = {"t": t + EVERY_S, "seconds": EVERY_S, "polygon": water}
            saved = sensor.send(rows(t, t + EVERY_S), watch=watch)
            require(not saved.outside)
    command("settle", "--fleet", fleet.folder)
    with station(fleet, token=saved.token) as operator:
        gate = operator.past_gate(DAY, DAY, whole=True, **GATE)
    low, high = gate["margins"]["rightward"]
    assert low <= AN_HOUR <= high


def write(path, table):
    with path.open("w") as file:
        out = csv.writer(file)
        out.writerow(["time", "x", "y", "vx", "vy", "mmsi"])
        out.writerows(zip(*(table | {"track": table["track"] + 367_000_000}).values(), strict=True))
    return path


def test_the_day_before_a_file_that_begins_at_midnight_is_not_watched(make_fleet, tmp_path):
    fleet = make_fleet(3, shore=1)
    file = write(tmp_path / "day.csv", rows(START, START + 7200))
    command("feed", file, "--state-dir", tmp_path / "state", "--fleet", fleet.folder)
    with station(fleet) as operator:
        before, day = operator.past_gate("2026-01-04", DAY, "day", whole=True, **GATE)["periods"]
    require(day["hours"] > 1.9)
    assert before["watched"] == 0


def test_a_gate_just_beyond_a_watch_is_not_said_to_be_watched(make_fleet):
    fleet, south = make_fleet(3, shore=1), 20 * GRID.square_m
    water = {"x": [3500, 8500, 8500, 3500], "y": [4000, 4000, south + 60, south + 60]}
    watch = {"t": START + 36_000, "seconds": 600, "polygon": water}
    with Sensor.of_fleet(fleet.folder) as sensor:
        saved = sensor.send({name: [] for name in ("t", "x", "y", "vx", "vy")}, watch=watch)
    command("settle", "--fleet", fleet.folder)
    with station(fleet, token=saved.token) as operator:
        inside, beyond = (
            operator.past_gate(DAY, DAY, whole=True, x=[6000, 6000], y=[y, y + 100])
            for y in (south - 500, south + 120)
        )
    assert inside["watched"] == 1
    assert beyond["watched"] < 0.5
    assert beyond["margin_causes"]["rightward"] == "unwatched"
