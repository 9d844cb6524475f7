"""AIS files whose vessels report every five minutes, or less often."""

import numpy as np
import pytest

import wakemap
from independent.test_open_faults import (
    LENGTH,
    MIDDLE,
    SPEED,
    START,
    VESSELS,
    feed,
    joined,
    lane,
    only,
    vessels_on_the_lane,
)

pytestmark = pytest.mark.long


def last_reports(start):
    rows = lane(np.arange(start, start + 300))
    return only(rows, (rows["t"] - START) % 300 == rows["track"] % 100 * 119 % 300)


def test_files_of_each_vessels_last_report_count_their_vessels(make_fleet):
    fleet = make_fleet(3)
    for start in range(0, 1200, 300):
        feed(fleet, f"from-{start}", last_reports(start))
        assert vessels_on_the_lane(fleet, "all") == pytest.approx(VESSELS, rel=0.1)


def test_such_files_count_their_vessels_though_they_are_hours_apart(make_fleet):
    fleet = make_fleet(3)
    for start in range(0, 21_600, 7200):
        feed(fleet, f"from-{start}", last_reports(start))
    assert vessels_on_the_lane(fleet, "all") == pytest.approx(VESSELS, rel=0.1)


def test_such_a_file_counts_its_vessels_as_it_grows_and_when_it_is_fed_again(make_fleet):
    fleet = make_fleet(3)
    for end in 300, 600, 600:
        feed(fleet, "growing", joined(*map(last_reports, range(0, end, 300))))
    assert vessels_on_the_lane(fleet, "all") == pytest.approx(VESSELS, rel=0.1)


@pytest.mark.parametrize("every_s", [617, 600])
def test_a_gate_counts_vessels_that_are_scanned_every_ten_minutes(make_fleet, every_s):
    feed(fleet := make_fleet(3), "scans", lane(np.arange(0, 3600, every_s)))
    vessels = vessels_on_the_lane(fleet, "all")
    with wakemap.Operator.of_fleet(fleet.folder) as operator:
        gate = operator.gate("all", x=[18_000, 18_000], y=[MIDDLE - 1000, MIDDLE + 1000])
    hourly = 3600 * SPEED * VESSELS / LENGTH
    assert (vessels, gate.rightward) == pytest.approx((VESSELS, hourly), rel=0.3)
