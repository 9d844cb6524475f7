"""What the model is known to get wrong. Each test says what would be right."""

import numpy as np
import pytest
from passages import HOUR_S, START_T, Fleet, cut, in_order, lane

from wakemap import model
from wakemap.area import Area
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


@pytest.mark.xfail(raises=AssertionError, strict=True)
def test_no_flow_line_runs_along_a_narrow_island_between_two_channels():
    rows = lane(np.random.default_rng(0), 9000 + 9000j, 6, (0, 2), every_s=60, length_m=6000)
    rows, area = in_order(rows[np.abs(rows[:, 2] - 9000) > 80]), Area()
    fleet_map = Fleet().fold("craft", *cut(rows)).map("all")
    lonlat = np.vstack([line.lonlat for own in model.flow_lines(fleet_map, area) for line in own])
    assert np.abs(area.to_xy(*lonlat.T)[1] - 9000).min() > 40
