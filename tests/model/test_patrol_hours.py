"""A patrol's usual hours, when its stays have been merged and know only their margins."""

import pytest

from wakemap.lab.accuracy import sweep

pytestmark = pytest.mark.long


def test_no_hour_of_a_lone_patrol_is_several_times_too_busy():
    hours = [its for its in sweep.answers(189036) if its.when == "at"]
    assert hours
    assert not [its for its in hours if its.is_wrong]
