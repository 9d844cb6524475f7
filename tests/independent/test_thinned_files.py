"""AIS files that are thinned or short, so that much depends on the time that a row stands for."""

import numpy as np
import pytest

from independent.test_open_faults import (
    HOUR,
    START,
    VESSELS,
    feed,
    joined,
    lane,
    only,
    vessels_on_the_lane,
)

pytestmark = pytest.mark.long


def test_a_file_of_each_vessels_first_report_in_ten_minutes_counts_its_vessels(make_fleet):
    fleet, rows = make_fleet(3), lane(np.arange(14_400))
    feed(fleet, "binned", only(rows, (rows["t"] - START) % 600 == rows["track"] % 10))
    assert vessels_on_the_lane(fleet, "all") == pytest.approx(VESSELS, rel=0.1)


def test_short_files_that_follow_each_other_count_their_vessels(make_fleet):
    fleet = make_fleet(3)
    for start in (0, 300, 600):
        feed(fleet, f"from-{start}", lane(np.arange(start, start + 300, 60)))
    assert vessels_on_the_lane(fleet, "all") == pytest.approx(VESSELS, rel=0.1)


def test_files_of_one_scan_each_count_their_vessels(make_fleet):
    fleet = make_fleet(3)
    for t in range(0, 1200, 300):
        feed(fleet, f"at-{t}", lane([t]))
    assert vessels_on_the_lane(fleet, "all") == pytest.approx(VESSELS, rel=0.1)


def test_a_full_file_and_then_a_longer_thinned_one_count_their_vessels(make_fleet):
    fleet = make_fleet(3)
    feed(fleet, "full", lane(HOUR))
    feed(fleet, "thinned", lane(np.arange(7, 7200, 180)))
    assert vessels_on_the_lane(fleet, "all") == pytest.approx(VESSELS, rel=0.1)


def test_files_that_are_shorter_than_a_vessels_interval_count_their_vessels(make_fleet):
    """But for the first, which cannot know that interval."""
    fleet = make_fleet(3)
    for start in range(0, 3600, 300):
        rows = lane(np.arange(start, start + 300))
        feed(
            fleet, f"from-{start}", only(rows, (rows["t"] - START - 37 * rows["track"]) % 360 == 0)
        )
    assert vessels_on_the_lane(fleet, "all") == pytest.approx(VESSELS, rel=0.1)


def test_a_file_that_grows_by_one_scan_at_a_time_counts_its_vessels(make_fleet):
    fleet = make_fleet(3)
    for scans in 1, 2, 3:
        feed(fleet, "growing", joined(*(lane([300 * scan]) for scan in range(scans))))
    assert vessels_on_the_lane(fleet, "all") == pytest.approx(VESSELS, rel=0.1)


def test_files_of_a_minute_that_touch_count_vessels_that_report_once_in_each(make_fleet):
    fleet = make_fleet(3)
    for start in range(0, 240, 60):
        rows = lane(np.arange(start, start + 60))
        is_due = (rows["t"] + rows["track"] % 100 * 60 // VESSELS) % 60 == 0
        feed(fleet, f"from-{start}", only(rows, is_due))
    assert vessels_on_the_lane(fleet, "all") == pytest.approx(VESSELS, rel=0.1)
