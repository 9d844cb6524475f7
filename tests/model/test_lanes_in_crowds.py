"""A busy lane does not take in the unrelated vessels around it."""

import numpy as np
import pytest
from open_bugs import known
from passages import HOUR_S, START_T, Fleet, cut, in_order, lane

pytestmark = pytest.mark.long


def crowd(rng, vessels):
    """Within an hour, each sails straight for 3 km, somewhere in a square of 8 km."""
    for _ in range(vessels):
        velocity = rng.uniform(2, 10) * np.exp(2j * np.pi * rng.random())
        age_s = np.arange(0, 3000 / abs(velocity), 10)
        at = rng.uniform(16_000, 24_000, 2) @ [1, 1j] + velocity * (age_s - age_s.mean())
        t, track = START_T + rng.uniform(0, HOUR_S) + age_s, rng.integers(1 << 40)
        columns = np.broadcast_arrays(t, at.real, at.imag, velocity.real, velocity.imag, track)
        yield np.stack(columns, axis=-1) + rng.normal(0, (0, 0, 0, 0.15, 0.15, 0), (len(t), 6))


def test_lanes_among_unrelated_vessels_hold_about_their_own_rows():
    shares = []
    for rng in map(np.random.default_rng, range(188730, 188733)):
        traffic = {"hours": (0, 1), "every_s": 10, "an_hour": 80, "length_m": 8000}
        lanes = [lane(rng, 20_000 + 20_000j + 500j * way, 5 * way, **traffic) for way in (1, -1)]
        fleet = Fleet()
        fleet.fold("craft", *cut(in_order(*lanes, *crowd(rng, 600))))
        patterns = fleet.map("all").patterns
        assert len(patterns) == 2
        shares.append(sum(its.measurements for its in patterns) / sum(map(len, lanes)))
    assert 0.9 < min(shares) <= max(shares) < 1.25, shares


def test_slow_lanes_leave_out_the_part_of_a_crowd_that_has_no_course():
    """A craft has too few pieces for such a crowd, so one takes slow vessels of many courses."""
    shares = []
    for rng in map(np.random.default_rng, range(189340, 189343)):
        traffic = {"hours": (0, 1), "every_s": 10, "an_hour": 40, "length_m": 8000}
        lanes = [
            lane(rng, 20_000 + 20_000j + 500j * way, 4 * way, **traffic) for way in (1, 1j, -1, -1j)
        ]
        fleet = Fleet()
        fleet.fold("craft", *cut(in_order(*lanes, *crowd(rng, 800))))
        patterns = fleet.map("all").patterns
        assert len(patterns) == 4
        shares.append(sum(its.measurements for its in patterns) / sum(map(len, lanes)))
    assert 0.75 < min(shares) <= max(shares) < 1.25, shares


def test_two_lanes_that_only_a_crowd_joins_are_two_patterns():
    """In this world, the crowd is seated with two lanes of different courses."""
    rng, ways = np.random.default_rng(189379), np.exp(2j * np.pi * np.arange(5) / 5)
    traffic = {"hours": (0, 1), "every_s": 10, "an_hour": 30, "length_m": 8000}
    lanes = [lane(rng, 20_000 + 20_000j + 1500j * way, 6 * way, **traffic) for way in ways]
    fleet = Fleet()
    fleet.fold("craft", *cut(in_order(*lanes, *crowd(rng, 600))))
    listed = sorted(its.measurements for its in fleet.map("all").patterns)
    assert listed == pytest.approx(sorted(map(len, lanes)), rel=0.25)


@known("a craft has too few pieces for a dense crowd, and gives a thin lane in it none")
def test_thin_lanes_are_listed_in_a_crowd_sixty_times_their_size():
    listed = []
    for rng in map(np.random.default_rng, range(189400, 189403)):
        traffic = {"hours": (0, 1), "every_s": 10, "an_hour": 20, "length_m": 8000}
        lanes = [lane(rng, 20_000 + 20_000j + 500j * way, 5 * way, **traffic) for way in (1, -1)]
        fleet = Fleet()
        fleet.fold("craft", *cut(in_order(*lanes, *crowd(rng, 1200))))
        listed.append(len(fleet.map("all").patterns))
    assert listed == [2, 2, 2]
