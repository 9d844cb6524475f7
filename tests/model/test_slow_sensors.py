"""Reports that are a minute apart differ by their noise, and also by their vessels' manoeuvres."""

import numpy as np
import pytest
from passages import START_T, Fleet, cut, in_order, lane

from wakemap import model
from wakemap.batch import Batch
from wakemap.model.publish import body as bodies


def noise_m_s(rng, along, across):
    """What a craft says of its sensor, on an eastbound lane whose velocities have this scatter."""
    rows = in_order(lane(rng, 9000 + 9000j, 7, (0, 2), every_s=60, noise=0))
    rows[:, 3:5] += rng.normal(0, (along, across), (len(rows), 2))
    return bodies.noise_m_s(Fleet().fold("craft", *cut(rows, 600)).fine["craft"])


@pytest.mark.parametrize("seed", range(3))
def test_vessels_that_only_speed_up_and_slow_down_show_no_noise(seed):
    """With noise, their harbour would pass for tidy water, and its thinner routes go unlisted."""
    assert noise_m_s(np.random.default_rng(seed), 0.8, 0.1) == 0


@pytest.mark.parametrize("seed", range(3))
def test_scatter_that_is_as_large_across_the_course_is_noise(seed):
    assert noise_m_s(np.random.default_rng(seed), 0.8, 0.8) == pytest.approx(0.8, rel=0.25)


@pytest.mark.parametrize("seed", [260_420, 260_421])
def test_a_false_plot_with_an_id_of_its_own_is_no_vessel(seed):
    rng, learner = np.random.default_rng(seed), model.Learner()
    for scan in range(60):
        vessel, t = np.arange(scan // 5 - 30, scan // 5), START_T + 10.0 * scan
        true = np.broadcast_arrays(
            8000 + 5 * (10 * scan - 50 * vessel), 9000 + vessel * 37 % 200, 5, 0, vessel + 100
        )
        false = rng.uniform((8000, 7000, -9, -9, 1000), (15_000, 11_000, 9, 9, 1e9), (4, 5)).T
        *z, track = np.hstack([true, false])
        z += rng.normal(0, (3, 3, 0.1, 0.1), (len(track), 4)).T
        fine = learner.fold(Batch(np.full(len(track), t), *z, track.astype(np.int64)))
    assert np.count_nonzero(model.components(fine)["vessels"]) <= 2
