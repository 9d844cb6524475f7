"""What the model is known to get wrong. Each test says what would be right."""

import numpy as np
import pytest
from passages import HOUR_S, START_T, Fleet, cut, in_order, lane

from wakemap.lab.worlds.voyages import random_arc
from wakemap.model.learn import stamps
from wakemap.model.publish import body as bodies

OPEN = pytest.mark.xfail(raises=AssertionError)

MIDDLE, TIME = 15_000 + 22_000j, np.eye(6)[0]


@OPEN
def test_a_piece_keeps_the_stamp_of_every_listed_pattern_that_it_takes_in():
    given = [stamps.at(START_T + k) for k in range(bodies.MAX_TAG_BYTES)]
    assert stamps.split(stamps.inherit(*((stamp, True) for stamp in given))) == given


@pytest.mark.long
@pytest.mark.parametrize("seed", [pytest.param(1, marks=OPEN), 2, pytest.param(3, marks=OPEN)])
def test_twelve_crossing_lanes_that_are_replaced_in_turn_are_always_twelve(seed):
    rng, fleet = np.random.default_rng(seed), Fleet()
    arcs = [random_arc(rng, 12_000, 30) for _ in range(36)]
    for change in range(24):
        rows = in_order(*(arc.voyages(rng, 2 * HOUR_S, 40) for arc in arcs[change : change + 12]))
        rows = rows[rows[:, 0] < 2 * HOUR_S] + (START_T + 2 * HOUR_S * change) * TIME
        assert len(fleet.fold("craft", *cut(rows)).map().patterns) in (12, 13)


@OPEN
def test_two_sensors_of_one_craft_that_use_the_same_ids_both_count():
    rows = in_order(lane(np.random.default_rng(0), MIDDLE, 6, (0, 1), an_hour=120))
    fleet = Fleet().fold("craft", *cut(rows), *cut(rows + 10_000 * np.eye(6)[2]))
    first, second = (p.vessels for p in fleet.map("all").patterns)
    assert first == pytest.approx(second, rel=0.2)
