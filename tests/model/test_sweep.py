"""The same traffic gives the same zones and gates, however it was observed."""

import numpy as np
import pytest
from open_bugs import known, require

from wakemap.lab.accuracy import sweep


@pytest.mark.long
@pytest.mark.parametrize("first", [0, 6])
def test_few_answers_are_a_quarter_off_and_margins_hold(first):
    found = [each for seed in range(first, first + 6) for each in sweep.answers(seed)]
    assert {each.when for each in found} == {"present", "all", "at"}
    assert np.mean([each.is_off for each in found]) <= 0.03, sweep.table(found)
    assert np.mean([each.holds for each in found]) >= 0.93, sweep.table(found)


@pytest.mark.long
def test_ais_that_listens_only_in_a_lanes_quiet_hours_does_not_discount_its_radar():
    found = [each.is_off for each in sweep.answers(120006) if each.when == "all"]
    assert found and not any(found)


@pytest.mark.long
@known("untraced: the worst of 200 seeds for the present")
def test_the_present_of_a_harbour_under_two_receivers_is_within_a_quarter():
    found = [each for each in sweep.answers(160164) if each.when == "present"]
    require(found and all(0.5 < each.found / each.truth < 1.5 for each in found))
    assert not any(each.is_off for each in found)


@pytest.mark.long
@known("untraced: one of two kinds of sensor counts for too little, though both see every vessel")
def test_all_time_of_a_lane_under_radar_and_ais_is_within_a_quarter():
    found = [each for each in sweep.answers(121162) if each.when == "all"]
    require(found and all(0.9 < each.found / each.truth < 2 for each in found))
    assert not any(each.is_off for each in found)
