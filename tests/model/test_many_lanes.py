"""Many thin lanes in one craft's water are no crowd to one another, but unrelated vessels are."""

import numpy as np
import pytest
from open_bugs import known
from passages import Fleet, cut, in_order

from wakemap.client import Operator, Sensor

pytestmark = pytest.mark.long

CENTRE, SPEED, START_T = 16_000 + 16_000j, 6, 1.79e9


def scans(number, rng, lanes, turn):
    """Two scans of straight lanes of eight vessels, each `turn` radians from the last."""
    lane, vessel, later = np.mgrid[lanes, :8, :2].reshape(3, -1)
    lap, along = np.divmod(450 * vessel + 20 * SPEED * number, 3600)
    way, noise = np.exp(1j * (2 + turn * lane)), rng.normal(size=(2, len(lane), 2)) @ [1, 1j]
    at = CENTRE + way * (along - 1800 + 10 * SPEED * later + 500j * (lane % 5 - 2)) + 15 * noise[0]
    velocity, t = SPEED * way + 0.2 * noise[1], START_T + 20 * number + 10 * later
    rows = {"t": t, "x": at.real, "y": at.imag, "vx": velocity.real, "vy": velocity.imag}
    watch = {"t": t.max(), "seconds": 20, "x": CENTRE.real, "y": CENTRE.imag, "range_m": 2600}
    return rows | {"track": 1000 * lane + 10 * lap + vessel}, watch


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


def listed_of_unrelated(seed, vessels, across, speeds):
    """Vessels sail for four minutes each within 20, in a grid of squares of 5 km."""
    rng, age_s, fleet = np.random.default_rng(seed), np.arange(0, 250, 20), Fleet()
    velocity = rng.uniform(*speeds, (vessels, 1)) * np.exp(2j * np.pi * rng.random((vessels, 1)))
    at = rng.uniform(0, 5000 * across, (vessels, 1, 2)) @ [1, 1j] + velocity * (age_s - 120)
    t, track = START_T + rng.uniform(0, 1000, (vessels, 1)) + age_s, np.arange(vessels)[:, None]
    columns = np.broadcast_arrays(t, at.real, at.imag, velocity.real, velocity.imag, track)
    rows = np.stack(columns, axis=-1).reshape(-1, 6)
    rows = in_order(rows + rng.normal(0, (0, 5, 5, 0.1, 0.1, 0), rows.shape))
    for square in np.ndindex(across, across):
        fleet.fold(str(square), *cut(rows[(rows[:, 1:3] // 5000 == square).all(axis=1)], 60))
    return fleet.map("all").patterns


@pytest.mark.parametrize("seed", range(3))
def test_unrelated_vessels_are_not_listed_though_some_agree_in_course(seed):
    assert not listed_of_unrelated(seed, 240, 2, (2, 12))


@known("wedges of a dense crowd of one speed pass the listing")
def test_a_dense_crowd_of_one_speed_is_not_listed():
    assert not listed_of_unrelated(0, 600, 1, (SPEED, SPEED))
