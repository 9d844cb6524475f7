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
    lane,
    only,
    vessels_on_the_lane,
)

pytestmark = pytest.mark.long


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the first file shows no interval")
def test_files_of_each_vessels_last_report_count_their_vessels(make_fleet):
    fleet = make_fleet(3)
    for start in range(0, 1200, 300):
        rows = lane(np.arange(start, start + 300))
        is_last = (rows["t"] - START) % 300 == rows["track"] % 100 * 119 % 300
        feed(fleet, f"from-{start}", only(rows, is_last))
    assert vessels_on_the_lane(fleet, "all") == pytest.approx(VESSELS, rel=0.3)


IN_STEP = pytest.mark.xfail(raises=AssertionError, reason="each scan has rows at the same 32 spots")


@pytest.mark.parametrize("every_s", [617, pytest.param(600, marks=IN_STEP)])
def test_a_gate_counts_vessels_that_are_scanned_every_ten_minutes(make_fleet, every_s):
    feed(fleet := make_fleet(3), "scans", lane(np.arange(0, 3600, every_s)))
    vessels = vessels_on_the_lane(fleet, "all")
    with wakemap.Operator.of_fleet(fleet.folder) as operator:
        gate = operator.gate("all", x=[18_000, 18_000], y=[MIDDLE - 1000, MIDDLE + 1000])
    hourly = 3600 * SPEED * VESSELS / LENGTH
    assert (vessels, gate.rightward) == pytest.approx((VESSELS, hourly), rel=0.3)
