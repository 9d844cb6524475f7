"""A craft has a sensor whose rows form tracks, and one without ids whose rows form none."""

import numpy as np
import pytest
from passages import Fleet
from regular_traffic import departures, disc, ends, reports, route, seen

from wakemap.lab.accuracy.timetables import HOUR_S, MIDDLE, MONDAY_T

STEP_S, HOURS = 360, 5


def lane(seed, north_m=0, way=1):
    left_t = departures(range(-1, HOURS + 1), 20)
    left_t = np.sort(left_t + np.random.default_rng(seed).uniform(0, 180, len(left_t)))
    return route(left_t, MIDDLE + 1j * north_m, way=way)


def listed(others):
    """The vessels of each pattern. The first sensor begins alone, and sees part of one lane."""
    fleet, near, rows = Fleet(), disc(range_m=1000), reports(lane(0))
    for t in ends(0, HOURS, STEP_S):
        fleet.watch("craft", seen(rows, t, STEP_S, near), t, STEP_S, near, source="near")
        if t > MONDAY_T + 2 * HOUR_S:
            fleet.watch("craft", seen(others, t, STEP_S, disc()), t, STEP_S, disc(), ids=False)
    return [each.vessels for each in fleet.map("all").patterns]


@pytest.mark.parametrize("every_s", [120, 180])
def test_a_lane_that_only_the_second_sees_is_listed(every_s):
    rows = reports(lane(0), lane(1, 1600, -1), every_s=every_s)
    assert listed(rows) == pytest.approx([20 / 3] * 2, rel=0.15)


@pytest.mark.parametrize("seed", range(3))
def test_its_false_returns_make_no_pattern(seed):
    rng, t = np.random.default_rng(seed), np.repeat(ends(0, HOURS, 120), 12)
    z = MIDDLE + rng.uniform(-2500, 2500, (len(t), 2)) @ (1, 1j)
    assert len(listed(np.c_[t, z.real, z.imag, rng.normal(0, 4, (len(t), 2)), 0 * t])) == 1
