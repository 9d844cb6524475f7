"""A stream watches the water that its traffic has sailed in, and a far row changes none of that."""

import numpy as np
import pytest
from passages import HOUR_S, START_T, Fleet, cut, in_order, lane
from sizes import FULL

SEEDS = range(8 if FULL else 2)
HERE, THERE = 8000 + 10_000j, 30_000 + 30_000j


def minutes(rng, middle, hours):
    velocity = 6 * np.exp(2j * np.pi * rng.random())
    rows = in_order(lane(rng, middle, velocity, (-0.2, hours), 30, an_hour=120, length_m=4000))
    return cut(rows[(rows[:, 0] > START_T) & (rows[:, 0] < START_T + hours * HOUR_S)], 120)


def far_row(rng, batch, around):
    """Moored or under way, at a place or well to the south-west of it."""
    at = around - complex(*rng.uniform(0.5, 1, 2)) * rng.choice([300, 7000])
    return np.array([[batch[-1, 0], at.real, at.imag, rng.choice([0, 6]), 0, 7]])


def vessels(fleet):
    return [sum(p.vessels for p in fleet.map(period).patterns) for period in ("present", "all")]


@pytest.mark.parametrize("seed", SEEDS)
def test_a_relief_counts_the_lane_once_whichever_craft_had_a_far_row(seed):
    rng, alone, relieved = np.random.default_rng(seed), Fleet(), Fleet()
    for number, batch in enumerate(minutes(rng, HERE, 2)):
        stream = "first" if number < 30 else "second"
        alone.fold("first", batch)
        relieved.fold(stream, batch)
        if number == (10, 40)[seed % 2]:
            relieved.fold(stream, far_row(rng, batch, THERE))
    assert vessels(relieved) == pytest.approx(vessels(alone), rel=0.15)


@pytest.mark.parametrize("seed", SEEDS)
def test_a_far_row_does_not_watch_the_lane_of_a_sensor_that_failed(seed):
    rng, fleet = np.random.default_rng(seed), Fleet()
    fleet.fold("failed", *minutes(rng, HERE, 1))
    before = fleet.map().patterns
    for number, batch in enumerate(minutes(rng, THERE, 3)):
        fleet.fold("other", batch, *[far_row(rng, batch, HERE)] * (number == 10))
    (after,) = (p for p in fleet.map().patterns if p.streams == ("failed",))
    assert after.vessels == pytest.approx(before[0].vessels, rel=0.1)


@pytest.mark.parametrize("off_s", [HOUR_S, 365 * 24 * HOUR_S])
def test_a_silent_stream_that_is_dated_ahead_sets_nobodys_time(off_s):
    rng, fleets = np.random.default_rng(0), (Fleet(), Fleet())
    closing = cut(in_order(lane(rng, THERE, 6, (0, 1), 30, an_hour=120)), 120)
    for number, batch in enumerate(minutes(rng, HERE, 3)):
        for fleet, wrong_s in zip(fleets, (0, off_s), strict=True):
            if number in (5, 6):
                fleet.fold("wrong", np.array([[batch[-1, 0] + wrong_s, 39_000, 1000, 0, 0, 1]]))
            fleet.fold("first" if number < 30 else "second", batch)
            fleet.fold("closing", *closing[number : number + 1])
    assert sorted(p.state for p in fleets[1].map("all").patterns) == ["active", "dormant"]
    assert vessels(fleets[1]) == pytest.approx(vessels(fleets[0]), rel=0.05)
