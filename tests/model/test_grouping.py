"""Joining pieces that are drawn as lines or from a world's fields, with no learner."""

import numpy as np
import pytest

from wakemap.lab.worlds import make_world
from wakemap.model.fuse import grouping, pieces
from wakemap.model.fuse.join import Joiner
from wakemap.model.learn import moments

FIELDS, ACROSS = 12, 17
SEEDS = (13, 14, 47)
"""Worlds in which merging alone leaves a field in two."""


def products(z):
    return np.column_stack([np.ones(len(z)), z, z[:, moments.LOWER[0]] * z[:, moments.LOWER[1]]])


def drawn(seed):
    """The moments of one piece for each sector and field, of a few vessels each."""
    flows, rng = make_world("fields12", seed).flows, np.random.default_rng(seed)
    count = ACROSS * ACROSS * FIELDS
    piece = np.arange(count).repeat(rng.integers(1, 9, count))
    sector, field = np.divmod(piece, FIELDS)
    xy = (np.column_stack(np.divmod(sector, ACROSS)) + rng.random((len(piece), 2))) * 40e3 / ACROSS
    velocity = flows.velocity(field, xy) * rng.normal(1, 0.12, (len(piece), 1))
    z = np.hstack([xy, velocity + rng.normal(0, 0.3, xy.shape)])
    return pieces.totals(products(z), piece, count), np.arange(count) // FIELDS


def large(groups):
    return np.count_nonzero(np.bincount(groups) > 10)


@pytest.mark.parametrize("seed", SEEDS)
def test_a_field_that_greedy_merging_leaves_in_two_is_mended(seed, monkeypatch):
    given = drawn(seed)
    assert large(Joiner().join(*given)) == FIELDS
    monkeypatch.setattr(grouping, "SEAM", np.inf)
    assert large(Joiner().join(*given)) > FIELDS


@pytest.mark.parametrize("seed", SEEDS)
def test_mending_does_not_depend_on_the_order_in_which_links_were_made(seed):
    (sums, streams), joiner = drawn(seed), Joiner()
    arrival = np.random.default_rng(0).integers(4, size=len(sums))
    for step in range(4):
        warm = joiner.join(sums[arrival <= step], streams[arrival <= step])
    np.testing.assert_array_equal(warm, Joiner().join(sums, streams))


def stretch(start_km, end_km):
    """A straight piece of eight vessels."""
    xy, way = np.linspace(start_km, end_km, 9) * 1000, np.subtract(end_km, start_km)
    return 8 * products(np.hstack([xy, np.tile(6 * way / np.hypot(*way), (9, 1))])).mean(axis=0)


def test_a_lane_turns_a_corner_only_if_it_does_not_go_straight_on():
    lane = [stretch((0, 0), (2, 0)), stretch((2, 0), (4, 0)), stretch((4, 0), (5, 2))]
    joiner = Joiner()
    assert len(set(joiner.join(np.array(lane), np.arange(3)))) == 1
    first, second, turn, onward = joiner.join(
        np.array([*lane, stretch((8, 0), (10, 0))]), np.arange(4)
    )
    assert first == second == onward != turn
