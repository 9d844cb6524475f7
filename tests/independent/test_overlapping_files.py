"""AIS files whose water overlaps in part, fed from one ledger."""

import pytest

from independent.test_open_faults import (
    HOUR,
    MIDDLE,
    VESSELS,
    WEST,
    feed,
    joined,
    lane,
    only,
    vessels_on_the_lane,
)

pytestmark = pytest.mark.long


def moored(times, x, y):
    rows = lane(times, 1, y)
    still = 0 * rows["track"]
    return rows | {"x": still + x, "vx": still, "vy": still, "track": still + 236_000_000 + x + y}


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


def test_the_middle_of_a_file_and_then_the_whole_count_their_vessels_once(make_fleet):
    """The water that is new is a ring."""
    sides = [moored(HOUR, 18_000, MIDDLE + 2500 * side) for side in (-1, 1)]
    fleet, rows = make_fleet(3), joined(lane(HOUR), *sides)
    feed(fleet, "middle", only(rows, abs(rows["x"] - 18_000 + 1j * (rows["y"] - MIDDLE)) < 1800))
    feed(fleet, "whole", rows)
    assert vessels_on_the_lane(fleet, "all") == pytest.approx(VESSELS, rel=0.05)


def test_a_quiet_hours_file_watches_the_water_of_a_busy_ones(make_fleet):
    feed(fleet := make_fleet(3), "day", lane(HOUR))
    feed(fleet, "night", moored(HOUR + 3600, WEST + 900, MIDDLE))
    assert vessels_on_the_lane(fleet, "all") == pytest.approx(VESSELS / 2, rel=0.1)


def test_a_busy_file_of_half_the_water_leaves_the_other_half_unwatched(make_fleet):
    fleet, later = make_fleet(3), lane(HOUR + 3600)
    feed(fleet, "whole", lane(HOUR))
    feed(fleet, "half", only(later, later["x"] < WEST + 8000))
    assert vessels_on_the_lane(fleet, "all") == pytest.approx(VESSELS, rel=0.1)
