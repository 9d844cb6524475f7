"""Many thin lanes in one craft's water are no crowd to one another, but unrelated vessels are."""

import numpy as np
import pytest
from passages import START_T, Fleet, cut, in_order, lane

from wakemap.client import Operator, Sensor
from wakemap.model.fuse.census import Decoder

pytestmark = pytest.mark.long

CENTRE, SPEED = 16_000 + 16_000j, 6


def scans(number, rng, lanes, turn):
    """Two scans of straight lanes of eight vessels, each `turn` radians from the last."""
    which, vessel, later = np.mgrid[lanes, :8, :2].reshape(3, -1)
    lap, along = np.divmod(450 * vessel + 20 * SPEED * number, 3600)
    way, noise = np.exp(1j * (2 + turn * which)), rng.normal(size=(2, len(which), 2)) @ [1, 1j]
    at = CENTRE + way * (along - 1800 + 10 * SPEED * later + 500j * (which % 5 - 2)) + 15 * noise[0]
    velocity, t = SPEED * way + 0.2 * noise[1], START_T + 20 * number + 10 * later
    rows = {"t": t, "x": at.real, "y": at.imag, "vx": velocity.real, "vy": velocity.imag}
    watch = {"t": t.max(), "seconds": 20, "x": CENTRE.real, "y": CENTRE.imag, "range_m": 2600}
    return rows | {"track": 1000 * which + 10 * lap + vessel}, watch


def test_more_lanes_do_not_unlist_the_earlier_ones(make_fleet):
    """Two run at a time. Every twelfth batch, a new lane replaces the older."""
    fleet, rng, listed = make_fleet(3), np.random.default_rng(0), []
    with Sensor.of_fleet(fleet.folder) as sensor, Operator.of_fleet(fleet.folder) as operator:
        for batches in range(72), range(72, 144):
            for number in batches:
                rows, watch = scans(number, rng, slice(number // 12, number // 12 + 2), 2.1)
                saved = sensor.send(rows, watch=watch)
            operator.include(saved.token)
            listed.append(len(operator.patterns(period="all")["patterns"]))
    assert listed == [7, 13]


@pytest.mark.parametrize("count", [10, 20])
def test_lanes_that_run_at_once_are_all_listed(count):
    fleet, rng = Fleet(), np.random.default_rng(0)
    for number in range(24):
        rows, _ = scans(number, rng, slice(0, count), 2 * np.pi / count)
        fleet.fold("craft", *cut(in_order(np.column_stack([*rows.values()]))))
    assert len(fleet.map().patterns) == count


def unrelated(rng, vessels, speeds, across=1, within_s=1000, every_s=20):
    """Each sails straight for four minutes, somewhere in a grid of squares of 5 km."""
    age_s, each = np.arange(0, 250, every_s), (vessels, 1)
    velocity = rng.uniform(*speeds, each) * np.exp(2j * np.pi * rng.random(each))
    at = rng.uniform(0, 5000 * across, (*each, 2)) @ [1, 1j] + velocity * (age_s - 120)
    t, track = START_T + rng.uniform(0, within_s, each) + age_s, np.arange(vessels)[:, None]
    columns = np.broadcast_arrays(t, at.real, at.imag, velocity.real, velocity.imag, track)
    rows = np.stack(columns, axis=-1).reshape(-1, 6)
    return rows + rng.normal(0, (0, 5, 5, 0.1, 0.1, 0), rows.shape)


def learned(*some, across=1):
    """By a craft in each square."""
    rows, fleet = in_order(*some), Fleet()
    for square in np.ndindex(across, across):
        fleet.fold(str(square), *cut(rows[(rows[:, 1:3] // 5000 == square).all(axis=1)], 60))
    return fleet


def star(rng, count, **traffic):
    """Lanes on evenly spread courses, which cross within a kilometre or so of one place."""
    middles = 2500 + 2500j + rng.uniform(-900, 900, (count, 2)) @ [1, 1j]
    velocities = SPEED * np.exp(2j * np.pi * np.arange(count) / count)
    return [lane(rng, *each, (0, 0.2), **traffic) for each in zip(middles, velocities, strict=True)]


def test_twenty_thin_lanes_are_listed_though_their_courses_spread():
    """By their rows, since two that meet end to end may be joined."""
    for seed in range(6):
        lanes = star(np.random.default_rng(seed), 20, an_hour=50, noise=0.2, sheer=2)
        assert learned(*lanes).map("all").other < 0.2 * sum(map(len, lanes))


def test_most_thin_lanes_are_listed_among_150_unrelated_vessels_and_nothing_else():
    """Each has about 15. A craft may seat a lane with the crowd, and it then cannot be told."""
    listed = []
    for rng in map(np.random.default_rng, range(8)):
        rows = *star(rng, 2, an_hour=75), unrelated(rng, 150, (SPEED, SPEED), within_s=720)
        listed.append(len(learned(*rows).map("all").patterns))
    assert max(listed) == 2 and np.mean(listed) >= 1.25


@pytest.mark.parametrize("speeds", [(SPEED, SPEED), (5, 7), (2, 12)])
@pytest.mark.parametrize(("vessels", "across"), [(240, 2), (1350, 3), (600, 1), (2000, 1)])
def test_unrelated_vessels_are_not_listed(vessels, across, speeds):
    rows = unrelated(np.random.default_rng(0), vessels, speeds, across)
    assert not learned(rows, across=across).map("all").patterns


@pytest.mark.parametrize(("within_s", "every_s"), [(5, 5), (200, 20)])
def test_700_vessels_that_are_in_sight_at_once_are_followed(within_s, every_s):
    """A piece's vessels are published in steps, which round down by up to a half."""
    rows = unrelated(np.random.default_rng(0), 700, (2, 12), within_s=within_s, every_s=every_s)
    census = Decoder().census(Fleet().fold("craft", *cut(in_order(rows))).fine)
    assert 350 < census.records["vessels"].sum() < 840
    assert census.sums[:, 0].sum() == pytest.approx(every_s * len(rows), rel=0.1)
