"""What the model is known to get wrong. Each test says what would be right."""

import numpy as np
import pytest
from passages import HOUR_S, START_T, Fleet, cut, in_order, lane

from wakemap.lab.worlds.voyages import random_arc
from wakemap.model.learn import stamps
from wakemap.model.publish import body as bodies

pytestmark = pytest.mark.xfail(raises=AssertionError)

MIDDLE, TIME = 15_000 + 22_000j, np.eye(6)[0]


def test_a_piece_keeps_the_stamp_of_every_listed_pattern_that_it_takes_in():
    given = [stamps.at(START_T + k) for k in range(bodies.MAX_TAG_BYTES)]
    assert stamps.split(stamps.inherit(*((stamp, True) for stamp in given))) == given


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


def test_craft_that_shared_a_lane_and_now_take_turns_keep_its_long_run():
    alone, two = Fleet(), Fleet()
    for day in range(40):
        rows = in_order(lane(np.random.default_rng(day), MIDDLE, 6, (-0.2, 0.2), 60, an_hour=120))
        rows = rows[np.abs(rows[:, 0] - START_T - 360) < 360] + 24 * HOUR_S * day * TIME
        craft = (rows[:, 5] if day < 20 else day + 0 * rows[:, 5]) % 2
        alone.fold("0", *cut(rows))
        for each in np.unique(craft):
            two.fold(f"{each:.0f}", *cut(rows[craft == each]))
    (found,), (right,) = two.map("all").patterns, alone.map("all").patterns
    assert found.vessels == pytest.approx(right.vessels, rel=0.1)


def test_two_files_of_different_days_that_are_sent_at_once_keep_their_dates():
    rows, fleet = in_order(lane(np.random.default_rng(0), MIDDLE, 6, (0, 2), an_hour=240)), Fleet()
    for batch in cut(rows):
        fleet.fold("craft", batch, batch + np.array([48 * HOUR_S, 0, 10_000, 0, 0, 1]))
    first, second = sorted(p.first_seen for p in fleet.map("all").patterns)
    assert second - first == pytest.approx(48 * HOUR_S, abs=600)
