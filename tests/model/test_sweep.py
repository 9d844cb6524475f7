"""The same traffic gives the same counts, however it was observed."""

import numpy as np
import pytest
from passages import Fleet
from regular_traffic import departures, holds, observe, reports, route, seen

from wakemap.lab.accuracy import sweep
from wakemap.lab.accuracy.timetables import HOUR_S, MONDAY_T

pytestmark = pytest.mark.long
STATED = ["states"]


@pytest.mark.parametrize("first", [0, 6])
def test_few_counts_are_a_quarter_off_and_margins_are_narrow_if_watches_are_stated(first):
    found = [each for seed in range(first, first + 6) for each in sweep.answers(seed, STATED)]
    assert {each.when for each in found} == {"present", "all", "at"}
    assert np.mean([a.is_off for a in found if a.what != "point"]) <= 0.03, sweep.table(found)
    assert np.mean([each.holds for each in found]) >= 0.93, sweep.table(found)
    widths = [np.ptp(a.margin) / a.truth for a in found if a.when == "all" and a.what != "point"]
    assert np.median(widths) < 0.65


def test_few_counts_are_wrong_if_sensors_say_less():
    found = [each for seed in range(12, 18) for each in sweep.answers(seed)]
    assert len({each.sensors for each in found}) > 1
    assert np.mean([each.is_wrong for each in found]) < 0.01, sweep.table(found)
    assert np.mean([each.holds for each in found]) >= 0.93, sweep.table(found)


def test_the_margins_hold_where_ais_lists_a_lane_that_a_slow_radar_does_not():
    found = [a for a in sweep.answers(121162, STATED) if a.when == "all" and a.what != "point"]
    assert found and all(each.holds for each in found)


def test_ais_that_listens_only_in_a_lanes_quiet_hours_does_not_discount_its_radar():
    found = [a for a in sweep.answers(120006, STATED) if a.when == "all" and a.what != "point"]
    assert found and not any(each.is_off for each in found)


def test_the_margins_hold_where_a_craft_has_a_stated_radar_and_a_receiver_that_says_nothing():
    """The receiver is taken to watch beside all the craft's traffic, even the radar's."""
    assert all(a.holds for a in sweep.answers(181461) if a.when == "all" and a.what != "point")


def test_the_worst_present_of_200_harbours_is_barely_outside_its_margins():
    """One of its lanes opened for the night an hour ago, which the next test draws afresh."""
    found = [a for a in sweep.answers(160164, STATED) if a.when == "present"]
    assert found and all(a.margin[0] <= a.truth <= 1.05 * a.margin[1] for a in found)


def test_the_margins_hold_for_the_present_of_lanes_that_have_just_opened_for_the_night():
    held, hours = [], [*range(-3, 5), 21]
    for seed in range(30):
        rng = np.random.default_rng(seed)
        left_t = departures(hours, an_hour := int(rng.integers(12, 45)))
        left_t += rng.uniform(0, HOUR_S / an_hour, len(left_t))
        rows = reports(route(left_t, length_m=4000, speed=rng.uniform(4, 9)), every_s=60)
        fleet = observe(Fleet(), "craft", rows, (0, 22), HOUR_S)
        truth = len(seen(rows, MONDAY_T + 22 * HOUR_S, HOUR_S / 2, None)) / 30
        held.append(holds(fleet.map(), truth, most=2))
    assert np.mean(held) >= 0.93
