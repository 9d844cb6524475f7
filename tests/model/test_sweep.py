"""The same traffic gives the same counts, however it was observed."""

import numpy as np
import pytest
from open_bugs import known, require

from wakemap.lab.accuracy import sweep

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


@known("untraced: the worst of 200 seeds for the present")
def test_the_margins_hold_for_the_present_of_a_harbour_under_two_receivers():
    found = [a for a in sweep.answers(160164, STATED) if a.when == "present" and a.what != "point"]
    require(found and all(0.5 < each.found / each.truth < 1.5 for each in found))
    assert all(each.holds for each in found)
