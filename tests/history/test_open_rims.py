"""A known bug: a square that a watch only touches counts as watched throughout."""

import subprocess
import sys

import pytest
from history.asking import station
from history.lanes import GRID, MONDAY
from open_bugs import known, require

from wakemap.client import Sensor

pytestmark = pytest.mark.long


@known("a day's table has no column for the share of a square that was watched")
def test_a_gate_just_beyond_a_watch_is_not_said_to_be_watched(make_fleet):
    fleet, south, day = make_fleet(3, shore=1), 20 * GRID.square_m, "2026-01-05"
    water = {"x": [3500, 8500, 8500, 3500], "y": [4000, 4000, south + 60, south + 60]}
    watch = {"t": GRID.start(MONDAY) + 36_000, "seconds": 600, "polygon": water}
    with Sensor.of_fleet(fleet.folder) as sensor:
        saved = sensor.send({name: [] for name in ("t", "x", "y", "vx", "vy")}, watch=watch)
    settle = [sys.executable, "-m", "wakemap", "settle", "--fleet", fleet.folder]
    require(subprocess.run(settle, capture_output=True).returncode == 0)
    with station(fleet, token=saved.token) as operator:
        inside, beyond = (
            operator.past_gate(day, day, whole=True, x=[6000, 6000], y=[y, y + 100])
            for y in (south - 500, south + 120)
        )
    require(inside["watched"] == 1)
    assert beyond["watched"] < 0.5
