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


def test_a_craft_that_has_moved_to_other_water_no_longer_watches_the_first():
    rng = np.random.default_rng(0)
    here, there = (
        in_order(lane(rng, middle, 6, (day, day + 2), an_hour=120))
        for middle, day in ((MIDDLE, 0), (MIDDLE + 20_000, 24))
    )
    fleet = Fleet().fold("craft", *cut(here[here[:, 0] < START_T + 2 * HOUR_S]), *cut(there))
    assert [p.state for p in fleet.map("all").patterns] == ["active", "active"]


def test_an_outage_of_all_craft_is_not_watched_however_few_vessels_each_had():
    rows = in_order(lane(np.random.default_rng(0), MIDDLE, 6, (0, 7), an_hour=120, length_m=3000))
    hours, fleet = (rows[:, 0] - START_T) / HOUR_S, Fleet()
    rows = rows[(hours < 1) | (hours > 6) & (hours < 7)]
    for craft in range(12):
        own = rows[(rows[:, 1] - MIDDLE.real + 1500).clip(0, 2999) // 250 == craft]
        fleet.fold(str(craft), *cut(own))
    vessels = sum(p.vessels for p in fleet.map("all").patterns)
    assert vessels == pytest.approx(120 * 500 / HOUR_S, rel=0.2)


def test_two_sensors_of_one_craft_that_use_the_same_ids_both_count():
    rows = in_order(lane(np.random.default_rng(0), MIDDLE, 6, (0, 1), an_hour=120))
    fleet = Fleet().fold("craft", *cut(rows), *cut(rows + 10_000 * np.eye(6)[2]))
    first, second = (p.vessels for p in fleet.map("all").patterns)
    assert first == pytest.approx(second, rel=0.2)
