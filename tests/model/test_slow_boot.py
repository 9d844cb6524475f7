"""A craft restarts with a clock that is too little slow for the fleet to correct it."""

import numpy as np
import pytest
from model.test_retried_scans import VESSELS, scan
from passages import START_T, Fleet
from regular_traffic import vessels

from wakemap.batch import Disc

SECONDS, WATER = np.arange(95), Disc(9000, 9000, 3000)
RESTARTED = SECONDS >= 55


def watched(craft_s=0, sensor_s=0, seconds=SECONDS):
    """By a live radar without ids. At each scan, the two clocks are so far ahead."""
    fleet = Fleet()
    for second, craft, sensor in np.broadcast(seconds, craft_s, sensor_s):
        rows, t = scan(second) + sensor * np.eye(6)[0], float(START_T + second)
        fleet.watch("craft", rows, t + sensor, 1, WATER, t + craft, age_s=0, ids=False)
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


@pytest.mark.parametrize(
    ("craft_s", "sensor_s"),
    [(-40 * RESTARTED, -40 * RESTARTED), (-40 * RESTARTED, -3600), ((40 - SECONDS).clip(0), 0)],
    ids=["it has the craft's clock", "its own is wrong", "its first calls were held up"],
)
def test_a_sensor_that_cannot_vouch_for_the_time_keeps_its_vessels(craft_s, sensor_s):
    assert 0.95 < share(watched(craft_s, sensor_s)) < 1.05


def test_so_does_one_that_states_no_watch():
    fleet = Fleet()
    for second, slow_s in zip(SECONDS, 40 * RESTARTED, strict=True):
        fleet.fold("craft", scan(second), ids=False, arrived_t=START_T + second - slow_s, age_s=0)
    assert 0.95 < share(fleet) < 1.05


@pytest.mark.parametrize("seconds", [1.2, 10])
def test_watches_that_overlap_are_no_clock_that_was_set_back(seconds):
    fleet = Fleet()
    for t in (START_T + SECONDS).tolist():
        fleet.watch("craft", scan(t - START_T), t, seconds, WATER, t, age_s=0, ids=False)
    assert 0.9 < share(fleet) < 1.05


def test_nor_are_empty_batches_that_state_its_watch_before_its_rows_come():
    fleet = Fleet()
    for t in (START_T + SECONDS).tolist():
        fleet.watch("craft", np.zeros((0, 6)), t + 2, 1, WATER, t + 2, age_s=0)
        fleet.watch("craft", scan(t - START_T), t, 1, WATER, t + 2, age_s=2, ids=False)
    assert 0.95 < share(fleet) < 1.05
