"""Two live callers of one craft that state no watch and no ages."""

import numpy as np
import pytest
from passages import CALLERS, HOUR_S, START_T, Fleet, calling, cut, in_order, lane

TIME = np.eye(6)[0]


def vessels_after_five_minutes(behind_s):
    rng, fleet = np.random.default_rng(0), Fleet()
    lanes = [in_order(lane(rng, x + 3000j, 6, (-0.3, 0.1), 10, an_hour=180)) for x in (5e3, 27e3)]
    for now_t in range(START_T, START_T + 300, 10):
        for rows, lag_s in zip(lanes, (0, behind_s), strict=True):
            scan = rows[(rows[:, 0] > now_t - 10) & (rows[:, 0] <= now_t)]
            fleet.fold("craft", scan - lag_s * TIME, arrived_t=now_t)
    return fleet.map("all").cells.vessels.sum()


def test_a_clock_that_is_five_minutes_behind_the_other_changes_no_count():
    assert vessels_after_five_minutes(300) == pytest.approx(vessels_after_five_minutes(0), rel=0.1)


@pytest.mark.parametrize("caller", CALLERS[1:])
@pytest.mark.parametrize("hours", [0.5, 2], ids=["as it trails", "once it has caught up"])
def test_one_that_is_ten_minutes_late_on_the_same_lane_counts_in_the_present(hours, caller):
    rows = in_order(lane(np.random.default_rng(0), 8000 + 8000j, 6, (-0.3, 0.6), an_hour=240))
    rows, found = rows[np.abs(rows[:, 0] - START_T - 1000) < 1000], []
    for late_s in 0, 600:
        fleet, halves = Fleet(), (cut(rows[rows[:, 5] % 2 == half], 60) for half in (0, 1))
        sent = [(own[-1, 0] + late_s * k, own) for k, half in enumerate(halves) for own in half]
        for t, own in sorted(sent, key=lambda each: each[0]):
            if t < START_T + hours * HOUR_S:
                fleet.fold("craft", own, **calling(caller, t))
        found += [pattern.vessels for pattern in fleet.map().patterns]
    assert found == [pytest.approx(found[0], rel=0.1)] * 2
