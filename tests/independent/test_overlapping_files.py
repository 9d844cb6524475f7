"""Two AIS files of one hour whose water overlaps in part, fed from one ledger."""

import pytest

from independent.test_open_faults import HOUR, VESSELS, WEST, feed, lane, only, vessels_on_the_lane

pytestmark = [
    pytest.mark.long,
    pytest.mark.xfail(reason="they give too many vessels", raises=AssertionError, strict=True),
]


def test_the_files_of_two_receivers_that_overlap_count_their_vessels_once(make_fleet):
    fleet, west, east = make_fleet(3), lane(HOUR), lane(HOUR + 1)
    feed(fleet, "west", only(west, west["x"] < WEST + 10_000))
    feed(fleet, "east", only(east, east["x"] > WEST + 6000))
    assert vessels_on_the_lane(fleet, "all") == pytest.approx(VESSELS, rel=0.1)


def test_a_cropped_file_and_then_the_whole_one_count_their_vessels_once(make_fleet):
    fleet, rows = make_fleet(3), lane(HOUR)
    feed(fleet, "cropped", only(rows, rows["x"] < WEST + 8000))
    feed(fleet, "whole", rows)
    assert vessels_on_the_lane(fleet, "all") == pytest.approx(VESSELS, rel=0.1)
