"""Counts of vessels that sail close together, from a sensor that gives no track ids."""

from functools import cache

import numpy as np
import pytest
from passages import START_T, Fleet, cut, in_order, lane


@cache
def counted_share(an_hour, breadth):
    rng, seconds = np.random.default_rng(0), 100
    rows = in_order(lane(rng, 9000 + 9000j, 6, (-0.2, 0.1), 1, 0.3, an_hour=an_hour))
    rows = rows[(rows[:, 0] >= START_T) & (rows[:, 0] < START_T + seconds)]
    rows[:, 2] = 9000 + breadth * (rows[:, 2] - 9000)
    rows[:, 1:3] += rng.normal(0, 5, (len(rows), 2))
    patterns = Fleet().fold("craft", *cut(rows, 1), ids=False).map("all").patterns
    return sum(each.vessels for each in patterns) * seconds / len(rows)


def test_the_distance_between_neighbours_does_not_pass_for_noise():
    assert 0.8 < counted_share(400, 1) < 1.1
    assert 0.2 < counted_share(700, 0.2) < 1.1


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="Tracks take their neighbours' rows.")
def test_a_narrow_crowded_lane_has_all_its_vessels():
    assert counted_share(700, 0.2) == pytest.approx(1, rel=0.1)
