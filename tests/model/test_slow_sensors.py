"""Reports that are a minute apart differ by their noise, and also by their vessels' manoeuvres."""

import numpy as np
import pytest
from passages import Fleet, cut, in_order, lane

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
