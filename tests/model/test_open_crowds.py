"""A known bug: a dense crowd of unrelated vessels of one speed is listed as patterns."""

import numpy as np
import pytest
from open_bugs import known
from passages import Fleet, cut, in_order

pytestmark = pytest.mark.long

SPEED, START_T = 6, 1.79e9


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


@known("wedges of a dense crowd of one speed pass the listing")
def test_a_dense_crowd_of_one_speed_is_not_listed():
    assert not listed_of_unrelated(0, 600, 1, (SPEED, SPEED))
