"""A craft's tracks may come from sensors of very different noise."""

import numpy as np
import pytest
from open_bugs import known, require
from passages import Fleet, cut, in_order, lane


def noisy_lane(rng, y_m, noises):
    """A lane of 8 km at 5 m/s, whose vessels take the noises in turn, and 20 s of it in place."""
    rows = lane(rng, 20_000 + 1j * y_m, 5, (0, 0.7), 10, 0, 72, 8000)
    noise = np.resize(noises, len(rows))[np.unique(rows[:, 5], return_inverse=True)[1]]
    errors = rng.normal(size=rows.shape) * noise[:, None] * (0, 20, 20, 1, 1, 0)
    return cut(in_order(rows + errors))


@pytest.mark.parametrize("seed", range(2))
def test_noisy_rows_join_no_pattern_far_away(seed):
    rng, fleet = np.random.default_rng(seed), Fleet()
    for index, noises in enumerate([[2], [0.1, 2], [0.1, 3], [2.5]]):
        fleet.fold(f"craft-{index}", *noisy_lane(rng, 5000 + 5000 * index, noises))
    patterns = fleet.map("all").patterns
    assert sorted(p.streams for p in patterns) == [(f"craft-{index}",) for index in range(4)]


def test_a_noisy_sensor_beside_a_good_one_widens_the_answer_far_less_than_its_rows_scatter():
    fleet = Fleet().fold("craft", *noisy_lane(np.random.default_rng(0), 5000, [0.1, 2]))
    found = fleet.map("all").velocity([20_000], [5000])
    np.testing.assert_allclose(found.mean[0], (5, 0), atol=0.2)
    assert np.sqrt(found.cov[0, 0, 0]) < 0.7, "the rows scatter by 1.45 m/s"


@known("the filter's own error is left in the noisy vessels' rows")
def test_it_widens_the_answer_by_at_most_a_quarter():
    good, mixed = (
        Fleet()
        .fold("craft", *noisy_lane(np.random.default_rng(0), 5000, noises))
        .map("all")
        .velocity([20_000], [5000])
        .cov[0, 0, 0]
        ** 0.5
        for noises in ([0.1], [0.1, 2])
    )
    require(good < 0.35 and mixed < 2 * good)
    assert mixed < 1.25 * good
