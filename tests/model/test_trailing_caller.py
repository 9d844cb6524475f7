"""Two live callers of one craft, in different water, that state no watch and no ages."""

import numpy as np
import pytest
from passages import START_T, Fleet, in_order, lane

TIME = np.eye(6)[0]


def vessels_after_five_minutes(behind_s):
    rng, fleet = np.random.default_rng(0), Fleet()
    lanes = [in_order(lane(rng, x + 3000j, 6, (-0.3, 0.1), 10, an_hour=180)) for x in (5e3, 27e3)]
    for now_t in range(START_T, START_T + 300, 10):
        for rows, lag_s in zip(lanes, (0, behind_s), strict=True):
            scan = rows[(rows[:, 0] > now_t - 10) & (rows[:, 0] <= now_t)]
            fleet.fold("craft", scan - lag_s * TIME, arrived_t=now_t)
    return fleet.map("all").cells.vessels.sum()


@pytest.mark.xfail(reason="the lag passes for watched time", raises=AssertionError, strict=True)
def test_a_clock_that_is_five_minutes_behind_the_other_changes_no_count():
    assert vessels_after_five_minutes(300) == pytest.approx(vessels_after_five_minutes(0), rel=0.1)
