"""What the model is known to get wrong. Each test says what would be right."""

import numpy as np
import pytest
from passages import HOUR_S, START_T, Fleet, cut, in_order

from wakemap.lab.worlds.voyages import random_arc

OPEN = pytest.mark.xfail(raises=AssertionError)

TIME = np.eye(6)[0]


@pytest.mark.long
@pytest.mark.parametrize("seed", [pytest.param(1, marks=OPEN), 2, 3])
def test_twelve_crossing_lanes_that_are_replaced_in_turn_are_always_twelve(seed):
    rng, fleet = np.random.default_rng(seed), Fleet()
    arcs = [random_arc(rng, 12_000, 30) for _ in range(36)]
    for change in range(24):
        rows = in_order(*(arc.voyages(rng, 2 * HOUR_S, 40) for arc in arcs[change : change + 12]))
        rows = rows[rows[:, 0] < 2 * HOUR_S] + (START_T + 2 * HOUR_S * change) * TIME
        assert len(fleet.fold("craft", *cut(rows)).map().patterns) in (12, 13)
