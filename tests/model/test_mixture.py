"""The kernel's closed forms, against independent implementations."""

import numpy as np
import ot
import pytest
from cell_traffic import row_sums
from scipy.linalg import sqrtm
from scipy.special import gammaln
from scipy.stats import multivariate_t

from wakemap.model import _mixture
from wakemap.model.learn.prior import Prior


@pytest.mark.parametrize("seed", range(20))
def test_the_wasserstein_distance_agrees_with_pot(seed):
    rng = np.random.default_rng(seed)
    means, roots = rng.normal(0, 10.0 ** -(seed % 3), (2, 2)), rng.normal(0, 1, (2, 2, 2))
    covs = roots @ roots.transpose(0, 2, 1)
    plain, whitened = _mixture.wasserstein(means[0], covs[0], means[1], covs[1])
    assert plain == pytest.approx(ot.gaussian.bures_wasserstein_distance(*means, *covs))
    white = np.linalg.inv(sqrtm(covs.sum(axis=0)))
    expected = ot.gaussian.bures_wasserstein_distance(*means @ white, *white @ covs @ white)
    assert whitened == pytest.approx(expected)


def table(x, y, vx, vy):
    return np.append(row_sums(x, y, vx, vy, np.ones(len(x))).sum(axis=0), 0.0)


@pytest.mark.parametrize("vessels", [3, 10, 40])
def test_the_evidence_from_fifteen_sums_is_that_of_a_dense_gaussian_process(vessels):
    """Two sets of velocities at the same places, with the same mean, differ only in this term."""
    rng, prior, speed, dof = np.random.default_rng(vessels), Prior(), 6.0, 6
    place = rng.normal(0, 800, (vessels, 2))
    place -= place.mean(axis=0)
    pace2 = speed**2 + 0.25
    kernel = pace2 * place * prior.values[2:4] ** 2 @ place.T
    tables, dense = [], []
    for scatter in (0.1, 0.9):
        residuals = rng.normal(0, scatter, (vessels, 2)) + place[:, ::-1] / 4000
        residuals -= residuals.mean(axis=0)
        tables.append(table(*place.T, speed + residuals[:, 0], residuals[:, 1]))
        contrasts = np.linalg.svd(np.ones((1, vessels)))[2][1:]  # They leave out the vague mean.
        noise = prior.values[:2] ** 2 * pace2 + 0.0025
        shapes = [contrasts @ (kernel + n * np.eye(vessels)) @ contrasts.T for n in noise]
        dense.append(
            sum(
                multivariate_t(shape=shape, df=dof).logpdf(contrasts @ column)
                for shape, column in zip(shapes, residuals.T, strict=True)
            )
        )
    evidence = _mixture.evidence(np.array(tables), prior.values)
    assert evidence[0] - evidence[1] == pytest.approx(dense[0] - dense[1], abs=1e-6)


def test_popularity_follows_the_dirichlet_process():
    rng = np.random.default_rng(0)
    tables = np.array([table(*rng.normal((0, 0, 6, 0), (500, 500, 0.3, 0.1), (30, 4)).T)] * 2)
    tables[1, -1] = 20  # Twenty of its thirty atoms have faded.
    full, faded = _mixture.evidence(tables, Prior().values)
    assert full - faded == pytest.approx(gammaln(30) - gammaln(10), abs=1e-3)


def test_the_wasserstein_weight_turns_an_atom_away_from_a_popular_table():
    rng, prior = np.random.default_rng(0), Prior()
    prior.values[6] = 1e7
    crowds = (((0, 0, 6, 0), 400), ((0, 0, 7.6, 0), 8))
    tables = [table(*rng.normal(mean, (500, 500, 0.4, 0.2), (n, 4)).T) for mean, n in crowds]
    atom = table(*np.array([[0.0], [0.0], [7.0], [0.0]]))[None]
    chosen = []
    for weight in (0, 2):
        prior.values[-1], seats = weight, np.array([-1])
        alone, founder = np.array([-np.inf]), np.zeros(1, np.uint8)
        order, stay = np.array([0]), np.zeros(1)
        _mixture.seat(atom, alone, founder, seats, np.array(tables), order, prior.values, stay)
        chosen.append(seats[0])
    assert chosen == [0, 1]
