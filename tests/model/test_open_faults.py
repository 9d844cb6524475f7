"""What the model is known to get wrong. Each test says what would be right."""

import numpy as np
import pytest
import scenes
from passages import HOUR_S, START_T, Fleet, cut, in_order, lane

from wakemap import model
from wakemap.lab.worlds.voyages import random_arc
from wakemap.model.learn import stamps
from wakemap.model.publish import body as bodies

pytestmark = pytest.mark.xfail(raises=AssertionError)

MIDDLE, TIME = 15_000 + 22_000j, np.eye(6)[0]


def test_a_sensor_without_ids_that_has_seen_no_vessel_gives_no_traffic():
    fleet = scenes.Fleet(1, tracks=False).watch([scenes.clutter(20)], range(300))
    assert not len(scenes.fuse(fleet.bodies).velocity([10_000], [10_000]).point)


def test_vessels_in_sight_count_once_towards_the_listing_when_a_stream_is_absorbed():
    flow = scenes.lane((1, 8), (19, 9), vessels=8)
    old = scenes.Fleet(1).watch([flow], range(30))
    young = scenes.Fleet(1).watch([flow], range(30, 60))
    body = old.learners["craft-0"].absorb(young.bodies["craft-0"])
    assert model.components(body)["vessels"].sum() <= 8


def test_a_piece_keeps_the_stamp_of_every_pattern_that_it_takes_in():
    given = [stamps.at(START_T + k) for k in range(bodies.MAX_TAG_BYTES)]
    assert stamps.split(stamps.inherit(*given)) == given


def test_noisy_lanes_of_one_speed_that_cross_at_twenty_degrees_stay_apart():
    for seed in range(4):
        rng, flows = np.random.default_rng(seed), ((3, (0, 15)), (3 * np.exp(0.35j), (12, 15)))
        rows = in_order(*(lane(rng, MIDDLE, *flow, 20, 1.0, sheer=4) for flow in flows))
        assert len(Fleet().fold("craft", *cut(rows)).map().patterns) == 2


@pytest.mark.long
@pytest.mark.parametrize("seed", range(1, 4))
def test_twelve_crossing_lanes_that_are_replaced_in_turn_are_always_twelve(seed):
    rng, fleet = np.random.default_rng(seed), Fleet()
    arcs = [random_arc(rng, 12_000, 30) for _ in range(36)]
    for change in range(24):
        rows = in_order(*(arc.voyages(rng, 2 * HOUR_S, 40) for arc in arcs[change : change + 12]))
        rows = rows[rows[:, 0] < 2 * HOUR_S] + (START_T + 2 * HOUR_S * change) * TIME
        assert len(fleet.fold("craft", *cut(rows)).map().patterns) in (12, 13)


def test_a_lone_sensor_that_comes_back_in_1970_faster_than_real_time_is_the_present():
    rng = np.random.default_rng(0)
    before, after = (in_order(lane(rng, MIDDLE, way, (0, 2), an_hour=120)) for way in (6, 6j))
    after = after - START_T * TIME
    fleet = Fleet().fold("craft", *cut(before, 60), *cut(after, 60))
    assert [round(p.course_deg / 90) % 4 for p in fleet.map().patterns] == [0]


def test_a_second_sensor_that_is_nearly_as_busy_and_hours_ahead_counts_on_the_same_lane():
    rng, fleet = np.random.default_rng(0), Fleet()
    right = cut(in_order(lane(rng, MIDDLE, 6, (0, 2), an_hour=200)), 60)
    wrong = cut(in_order(lane(rng, MIDDLE, 6, (0, 2), an_hour=170)), 60)
    for own, other in zip(right[10:110], wrong[10:110], strict=True):
        fleet.fold("craft", own, other + 5 * HOUR_S * TIME)
    assert sum(p.vessels for p in fleet.map().patterns) == pytest.approx(
        370 * 433 / HOUR_S, rel=0.25
    )


def test_a_craft_that_is_relieved_and_comes_back_counts_the_long_run_once():
    rows, fleet = in_order(lane(np.random.default_rng(0), MIDDLE, 6, (0, 3), an_hour=200)), Fleet()
    for batch in cut(rows[rows[:, 0] < START_T + 3 * HOUR_S], 60):
        fleet.fold("relief" if (batch[0, 0] - START_T) // HOUR_S == 1 else "first", batch)
    assert fleet.map("all").patterns[0].vessels == pytest.approx(200 * 433 / HOUR_S, rel=0.2)


def test_a_relief_that_sees_only_empty_water_on_a_lane_puts_it_to_sleep():
    rows = in_order(lane(np.random.default_rng(0), MIDDLE, 6, (0, 2), an_hour=120))
    fleet = Fleet().fold("first", *cut(rows[rows[:, 0] < START_T + 2 * HOUR_S]))
    for t in START_T + np.arange(2 * HOUR_S, 5 * HOUR_S, 120):
        boats = [[t, 15_000 + side, 22_000 + side, 0, 0, 3000 + side] for side in (-2000, 2000)]
        fleet.fold("relief", np.array(boats, float))
    assert not fleet.map().patterns
