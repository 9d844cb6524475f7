"""The density of a busy lane is as narrow as the lane, even along it, and ends where it ends."""

import numpy as np
import pytest
from exact_cells import Exact, posterior

VESSELS, LENGTH_M, SIGMA_M, SPEED_M_S, STEP_M, AGE_S = 400, 6000, 120, 5.0, 25.0, 10_000
START = 700 + 900j


@pytest.mark.parametrize("degrees", [0, 30, 45])
def test_a_busy_lane_has_its_own_width_and_ends(degrees):
    rng, ahead = np.random.default_rng(degrees), np.exp(1j * np.radians(degrees))
    along = np.arange(STEP_M / 2, LENGTH_M, STEP_M)
    place = (START + ahead * (along + 1j * rng.normal(0, SIGMA_M, (VESSELS, 1)))).ravel()
    velocity = ahead * rng.normal(SPEED_M_S, 0.3, len(place))
    vessel = np.arange(len(place)) // len(along)
    rows = np.c_[0 * vessel, place.real, place.imag, velocity.real, velocity.imag, vessel]
    found = posterior([Exact(rows, STEP_M / SPEED_M_S)], AGE_S)

    def density(along_m, across_m):
        at = START + ahead * (np.asarray(along_m) + 1j * np.asarray(across_m))
        return found.density(at.real, at.imag)

    peak = 1e6 * VESSELS / SPEED_M_S / AGE_S / (np.sqrt(2 * np.pi) * SIGMA_M)
    middle = np.arange(500, LENGTH_M - 500, 50)
    assert density(middle, 0).mean() == pytest.approx(peak, rel=0.1)
    assert density(middle, 0).std() < 0.15 * peak
    assert density(middle, 4 * SIGMA_M).mean() < 0.005 * peak
    assert (density([-300, LENGTH_M + 300], 0) < 0.02 * peak).all()


@pytest.mark.parametrize(("cell_s", "factors"), [(100, [0.8, 1, 1.25, 2, 0]), (0, [1, 1, 1, 1, 0])])
def test_water_that_was_watched_less_than_its_cell_has_more_than_its_rows_show(cell_s, factors):
    rng = np.random.default_rng(0)
    rows = rng.normal((0, 500, 500, SPEED_M_S, 0), (0, 100, 100, 0.3, 0.3), (2000, 5))
    found = posterior([Exact(rows, 10)], AGE_S, watched_s=np.array([cell_s]))
    x = y = np.full(5, 500.0)
    watched_s = np.array([125, 100, 80, 1, 0])
    assert found.density(x, y, watched_s) / found.density(x, y) == pytest.approx(factors)
