"""Lanes that differ clearly in course or speed stay apart, however old, slow or noisy they are."""

from itertools import product

import numpy as np
import pytest
from passages import HOUR_S, START_T, Fleet, cut, in_order, lane
from sizes import FULL

MIDDLE = 15_000 + 22_000j
TURNS = [(0, 9.5, 4), (0, 4, 9.5), (20, 9.5, 4), *product((30, 45, 90, 135), (4, 9.5), (4, 9.5))]
"""Degrees between the courses, and the speeds of the first lane and the second."""
GRID = list(product(TURNS, (0, 12), (5, 20, 60), (0.1, 0.3, 0.5, 1.0), (0, 4), (1, 4)))
"""Then the first one's lead in hours, the seconds between reports, the noise in m/s, the degrees by
which vessels' courses spread, and the craft."""
DRAWN = np.random.default_rng(0).permutation(len(GRID))[: 96 if FULL else 8].tolist()


def watched(rng, rows, craft):
    corner, fleet = MIDDLE + complex(*rng.uniform(-1000, 1000, 2)), Fleet()
    sector = ((rows[:, 1] > corner.real) + 2 * (rows[:, 2] > corner.imag)) % craft
    for each in np.unique(sector):
        fleet.fold(f"craft-{each}", *cut(rows[sector == each]))
    return fleet


def velocities(fleet_map):
    return [p.speed_m_s * 1j * np.exp(-1j * np.radians(p.course_deg)) for p in fleet_map.patterns]


@pytest.mark.parametrize("case", DRAWN)
def test_two_lanes_through_one_point_are_two_patterns(case):
    (degrees, *speeds), lead_h, every_s, noise, sheer, craft = GRID[case]
    rng = np.random.default_rng(case)
    true = speeds * np.exp(2j * np.pi * (rng.random() + np.array([0, degrees / 360])))
    rows = [
        lane(rng, MIDDLE, velocity, (start_h, lead_h + 3), every_s, noise, 30, 4000, sheer)
        for velocity, start_h in zip(true, (0, lead_h), strict=True)
    ]
    found = np.array(velocities(watched(rng, in_order(*rows), craft).map()))
    assert len(found) == 2
    assert (np.abs(found / true[:, None] - 1).min(axis=1) < 0.12).all()


@pytest.mark.long
@pytest.mark.parametrize("seed", range(16 if FULL else 2))
def test_no_weight_goes_to_the_closed_way_of_a_reversed_lane_that_crosses_another(seed):
    rng = np.random.default_rng(seed)
    fast = rng.uniform(7, 11) * np.exp(2j * np.pi * rng.random())
    slow = -rng.uniform(3, 5) * fast / abs(fast) * np.exp(1j * np.radians(rng.uniform(30, 90)))
    sensor = rng.choice([10, 20, 60]), rng.uniform(0.1, 0.8)
    flows = (fast, (0, 24)), (-fast, (24.3, 28)), (slow, (0, 28))
    rows = in_order(*(lane(rng, MIDDLE, *flow, *sensor) for flow in flows))
    fleet_map, at = watched(rng, rows, 1).map(), MIDDLE - 900 * fast / abs(fast)
    found = fleet_map.velocity([at.real], [at.imag])
    way = found.mean @ (1, 1j) / fast
    assert len(fleet_map.patterns) == 2
    assert abs(way[0] + 1) < 0.1
    assert found.weight[np.abs(np.angle(way)) < 0.3].sum() < 0.01


@pytest.mark.long
@pytest.mark.parametrize("seed", range(4))
def test_a_new_lane_across_four_of_sixty_days_has_its_water_and_its_share_within_the_hour(seed):
    rng, now_h = np.random.default_rng(seed), 60 * 24
    courses = rng.uniform(0, 2 * np.pi) + np.radians([0, 50, 130, 200, 275])
    new, *old = rng.uniform(4, 10, 5) * np.exp(1j * courses)
    way, sensor = new / abs(new), (30, 0.3, 60, 4000)
    spans_h = [(hour, hour + 0.5) for hour in range(0, now_h - 24, 24)] + [(now_h - 2, now_h + 1)]
    rows = [
        lane(rng, MIDDLE + way * along_m, velocity, hours, *sensor)
        for velocity, along_m in zip(old, (-1500, -500, 500, 1500), strict=True)
        for hours in spans_h
    ]
    rows = in_order(*rows, lane(rng, MIDDLE, new, (now_h, now_h + 1), *sensor))
    fleet_map = watched(rng, rows[rows[:, 0] < START_T + (now_h + 1) * HOUR_S], 1).map()
    (index,) = np.flatnonzero(np.abs(np.array(velocities(fleet_map)) / new - 1) < 0.12)
    at = MIDDLE + way * np.linspace(-1800, 1800, 20)
    found = fleet_map.velocity(at.real, at.imag)
    assert len(found.point[found.pattern == index]) == len(at)
    assert fleet_map.patterns[index].vessels == pytest.approx(4000 / 60 / abs(new), rel=0.5)


@pytest.mark.parametrize("seed", range(8 if FULL else 2))
def test_noisy_lanes_of_one_speed_that_cross_at_twenty_degrees_stay_apart(seed):
    rng, flows = np.random.default_rng(seed), ((3, (0, 15)), (3 * np.exp(0.35j), (12, 15)))
    rows = in_order(*(lane(rng, MIDDLE, *flow, 20, 1.0, sheer=4) for flow in flows))
    assert len(Fleet().fold("craft", *cut(rows)).map().patterns) == 2


@pytest.mark.long
@pytest.mark.parametrize("craft", [1, 2])
def test_a_thin_flow_that_crosses_a_busy_one_at_nine_degrees_is_listed(craft):
    rng, here, fleet = np.random.default_rng(craft), 9000 + 9000j, Fleet()
    thin = lane(rng, here, 6 * np.exp(1j * np.radians(9)), (0, 8), 60, an_hour=2)
    rows = in_order(lane(rng, here, 6, (0, 8), 60, an_hour=300), thin)
    sector = (rows[:, 1] > here.real) * (craft - 1)
    for each in range(craft):
        fleet.fold(f"craft-{each}", *cut(rows[sector == each]))
    courses = sorted(each.course_deg for each in fleet.map("all").patterns)
    assert courses == pytest.approx([81, 90], abs=1)
