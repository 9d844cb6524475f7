"""Live AIS after a file, a batch a second: the present stays steady across a gap or a hand-over."""

from copy import deepcopy
from functools import cache

import numpy as np
import pytest
from passages import HOUR_S, START_T, Fleet, cut, in_order, lane

LIVE_T = START_T + HOUR_S


@cache
def filed():
    """An hour of a long lane whose vessels report in turn, and the rows that follow."""
    rng = np.random.default_rng(0)
    rows = in_order(lane(rng, 20_000 + 20_000j, 6, (-1.2, 1.5), 10, an_hour=40, length_m=24_000))
    rows[:, 0] //= 1
    return Fleet().fold("first", *cut(rows[(rows[:, 0] > START_T) & (rows[:, 0] < LIVE_T)])), rows


def shown(spans, from_s):
    """The vessels that gossip gives over those in sight, if each craft hears a span of seconds."""
    (fleet, rows), ratios = deepcopy(filed()), []
    for second in range(spans[-1][2]):
        batch, age_s = rows[rows[:, 0] == LIVE_T + second], LIVE_T + second - rows[:, 0]
        for craft, start_s, end_s in spans:
            fleet.fold(craft, *[batch] * (start_s <= second < end_s and len(batch) > 0))
        if second >= from_s and second % 5 == 0:
            vessels = sum(p.vessels for p in fleet.map(settled=False).patterns)
            ratios.append(vessels / np.count_nonzero((age_s >= 0) & (age_s < 10)))
    return ratios


@pytest.mark.parametrize("gap_s", [30, 80, 180, 480, 980])
def test_a_receiver_that_was_silent_shows_its_vessels_once_each_has_reported(gap_s):
    ratios = shown([("first", 0, 20), ("first", 20 + gap_s, 110 + gap_s)], 30 + gap_s)
    assert ratios == pytest.approx([1] * len(ratios), abs=0.3)


@pytest.mark.parametrize("start_s", [17, 20, 30])
def test_vessels_that_another_craft_begins_to_hear_count_once_within_forty_seconds(start_s):
    ratios = shown([("first", 0, 20), ("second", start_s, 130)], start_s + 40)
    assert ratios == pytest.approx([1] * len(ratios), abs=0.3)


def test_an_older_file_that_goes_out_beside_live_rows_never_multiplies_their_long_run():
    rng, fleet = np.random.default_rng(0), Fleet()
    live = in_order(lane(rng, 8000 + 8000j, 6, (-0.2, 0.1), 1, an_hour=200))
    older = cut(in_order(lane(rng, 30_000 + 30_000j, 6, (-5, -3), an_hour=200)))
    for second in range(70):
        beside = [older[second - 40]] if second >= 40 else []
        fleet.fold(
            "craft",
            live[live[:, 0] // 1 == START_T + second],
            *beside,
            arrived_t=START_T + second + 1,
        )
        assert all(p.vessels < 1.5 * 24 for p in fleet.map("all", settled=False).patterns)


def test_vessels_that_another_craft_begins_to_hear_never_count_twice():
    assert max(shown([("first", 0, 20), ("second", 17, 60)], 17)) < 1.3


def test_a_live_lane_keeps_its_vessels_when_its_craft_gets_an_older_file_of_other_water():
    rng = np.random.default_rng(0)
    live = in_order(lane(rng, 8000 + 8000j, 6, (-0.2, 0.1), 5, an_hour=200))
    older = in_order(lane(rng, 30_000 + 30_000j, 6, (-25, -23.8), an_hour=200))
    batches = cut(live[np.abs(live[:, 0] - START_T - 90) < 90], 5)
    alone = Fleet().fold("craft", *batches)
    both = Fleet().fold("craft", *batches[:8], *cut(older[older[:, 0] < START_T - 24 * HOUR_S]))
    found = min(both.fold("craft", *batches[8:]).map().patterns, key=lambda p: p.extent[0])
    assert found.vessels == pytest.approx(alone.map().patterns[0].vessels, rel=0.1)
