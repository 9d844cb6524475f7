"""A craft restarts with a clock that is too little slow for the fleet to correct it."""

import numpy as np
import pytest
from model.test_retried_scans import VESSELS, scan
from open_bugs import known, require
from passages import START_T, Fleet
from regular_traffic import vessels

from wakemap.batch import Disc

SECONDS = np.arange(95)
RESTARTED = SECONDS >= 55


def watched(craft_s=0, sensor_s=0, seconds=SECONDS):
    """By a live radar without ids. At each scan, the two clocks are so far ahead."""
    fleet, water = Fleet(), Disc(9000, 9000, 3000)
    for second, craft, sensor in np.broadcast(seconds, craft_s, sensor_s):
        rows, t = scan(second) + sensor * np.eye(6)[0], float(START_T + second)
        fleet.watch("craft", rows, t + sensor, 1, water, t + craft, age_s=0, ids=False)
    return fleet


def share(fleet):
    return vessels(fleet.map("all")) / VESSELS


@pytest.mark.parametrize("slow_s", [0, 20, 40])
def test_a_live_radar_without_ids_keeps_its_vessels(slow_s):
    assert 0.95 < share(watched(-slow_s * RESTARTED)) < 1.05


def test_so_it_does_if_scans_were_lost_meanwhile():
    seconds = np.r_[:55, 70:95]
    assert 0.95 < share(watched(-40 * (seconds >= 55), seconds=seconds)) < 1.05


def test_a_sensor_whose_clock_leaps_ahead_is_still_dated_by_its_ages():
    assert watched(sensor_s=40 * RESTARTED).fine == watched().fine


@known("dates step back into seconds that were watched")
@pytest.mark.parametrize(
    ("craft_s", "sensor_s"),
    [(-40 * RESTARTED, -40 * RESTARTED), (-40 * RESTARTED, -3600), ((40 - SECONDS).clip(0), 0)],
    ids=["it has the craft's clock", "its own is wrong", "its first calls were held up"],
)
def test_a_sensor_that_cannot_vouch_for_the_time_keeps_its_vessels(craft_s, sensor_s):
    require(0.95 < (found := share(watched(craft_s, sensor_s))) < 1.8)
    assert found < 1.05
