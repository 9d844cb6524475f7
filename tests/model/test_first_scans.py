"""A slow sensor gives its vessels from its first minutes on, before its gaps are known."""

import numpy as np
import pytest
from passages import START_T, Fleet, in_order, lane

from wakemap.batch import Disc


def test_a_slow_sensors_first_minutes_give_its_vessels():
    rows = in_order(lane(np.random.default_rng(0), 9000 + 9000j, 6, (-1, 1), 30, an_hour=240))
    fleet, seen = Fleet(), []
    for t in START_T + 30.0 * np.arange(6):
        seen.append(len(scan := rows[(t - 30 < rows[:, 0]) & (rows[:, 0] <= t)]))
        fleet.watch("craft", scan, t, 30, Disc(9000, 9000, 8000))
    vessels = sum(pattern.vessels for pattern in fleet.map("all").patterns)
    assert vessels == pytest.approx(np.mean(seen), rel=0.1)


@pytest.mark.parametrize(("at_random", "stated"), [(False, False), (False, True), (True, True)])
def test_so_do_those_of_one_that_sends_a_few_of_its_vessels_each_second(at_random, stated):
    rng, fleet = np.random.default_rng(0), Fleet()
    rows = in_order(lane(rng, 9000 + 9000j, 6, (-0.2, 0.1), 1, an_hour=600))
    rows = rows[(rows[:, 0] >= START_T) & (rows[:, 0] < START_T + 150)]
    turn = rng.integers(20, size=len(rows)) if at_random else (rows[:, 0] // 1 + rows[:, 5]) % 20
    for t in START_T + np.arange(150):
        scan = rows[(turn == 0) & (rows[:, 0] // 1 == t)]
        if stated:
            fleet.watch("craft", scan, t + 1, 1, Disc(9000, 9000, 8000))
        elif len(scan):
            fleet.fold("craft", scan)
    vessels = sum(pattern.vessels for pattern in fleet.map("all").patterns)
    assert vessels == pytest.approx(len(rows) / 150, rel=0.07)
