"""A craft's tracks may come from sensors of very different noise."""

import numpy as np
import pytest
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


@pytest.mark.parametrize("seed", range(3))
def test_the_wider_answer_is_honest(seed):
    """It lies between the good sensor's scatter and that of all rows, and its mean is in range."""
    rng = np.random.default_rng(seed)
    fleet = Fleet().fold("craft", *(batches := noisy_lane(rng, 5000, [0.1, 2])))
    found = fleet.map("all").velocity(np.arange(17_000, 23_001, 500), np.full(13, 5000))
    first = np.unique(found.point, return_index=True)[1]
    assert len(first) == 13 and (found.weight[first] > 0.95).all()
    assert (np.sqrt(found.cov[first, 0, 0]) > 0.3).all(), "the vessels' own speeds scatter so"
    assert (found.cov[first, 0, 0] < np.vstack(batches)[:, 3].var()).all()
    off = found.mean[first] - (5, 0)
    misfits = np.einsum("ni,nij,nj->n", off, np.linalg.inv(found.mean_cov[first]), off)
    assert (misfits < 5.99).mean() > 0.9
