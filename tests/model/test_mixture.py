"""The closed forms against independent implementations, and what each part of the prior decides."""

import numpy as np
import ot
import pytest
from scipy.linalg import sqrtm
from scipy.stats import multivariate_t

from wakemap.model.learn import moments, process
from wakemap.model.learn.mixture import Mixture
from wakemap.model.learn.prior import Prior


@pytest.mark.parametrize("seed", range(20))
def test_the_wasserstein_distance_agrees_with_pot(seed):
    rng = np.random.default_rng(seed)
    means, roots = rng.normal(0, 10.0 ** -(seed % 3), (2, 2)), rng.normal(0, 1, (2, 2, 2))
    covs = roots @ roots.transpose(0, 2, 1)
    normals = (
        process.Normals(*m, *c[np.tril_indices(2)]) for m, c in zip(means, covs, strict=True)
    )
    white = np.linalg.inv(sqrtm(covs.sum(axis=0)))
    expected = ot.gaussian.bures_wasserstein_distance(*means @ white, *white @ covs @ white)
    assert process.wasserstein2(*normals) == pytest.approx(expected**2)


def atoms(z):
    one = np.ones((len(z), 1))
    return np.hstack([one, z, moments.outer_sums(z), one])


@pytest.mark.parametrize("vessels", [3, 10, 40])
def test_the_evidence_and_the_mean_from_fifteen_sums_are_a_dense_gaussian_process(vessels):
    """Two sets of velocities at the same places, with the same mean, differ only in this term."""
    rng, prior, speed, dof = np.random.default_rng(vessels), Prior(), 6.0, 6
    place = rng.normal(0, 800, (vessels, 2))
    place -= place.mean(axis=0)
    pace2, scales, turn = speed**2 + 0.25, prior.scales[:, 0], np.array([[0.6, 0.8], [-0.8, 0.6]])
    kernel = pace2 * place * scales[2:4] ** 2 @ place.T
    tables, dense = [], []
    for scatter in (0.1, 0.9):
        residuals = rng.normal(0, scatter, (vessels, 2)) + place[:, ::-1] / 4000
        residuals -= residuals.mean(axis=0)
        z = np.hstack([place @ turn + 9000, np.add(residuals, (speed, 0)) @ turn])
        tables.append(atoms(z).sum(axis=0))
        contrasts = np.linalg.svd(np.ones((1, vessels)))[2][1:]  # They leave out the vague mean.
        covs = [kernel + n * np.eye(vessels) for n in scales[:2] ** 2 * pace2 + 0.0025]
        pairs = list(zip(covs, residuals.T, strict=True))
        dense.append(
            sum(
                multivariate_t(shape=contrasts @ cov @ contrasts.T, df=dof).logpdf(contrasts @ w)
                for cov, w in pairs
            )
        )
        mean = np.column_stack([kernel @ np.linalg.solve(cov, w) for cov, w in pairs])
        mean[:, 0] += speed
        found = process.predict(prior.fit(np.tile(tables[-1], (vessels, 1))), z[:, :2].T)
        assert np.column_stack(found[:2]) == pytest.approx(mean @ turn)
    evidence = prior.score(np.array(tables))
    assert evidence[0] - evidence[1] == pytest.approx(dense[0] - dense[1], abs=1e-6)


def test_popularity_follows_the_dirichlet_process():
    z = np.random.default_rng(0).normal((0, 0, 6, 0), (500, 500, 0.3, 0.1), (30, 4))
    tables = np.array([atoms(z).sum(axis=0)] * 2)
    tables[1, -1] = 10  # Twenty of its thirty atoms have faded.
    full, faded = Prior().score(tables)
    assert full - faded == pytest.approx(np.log(np.arange(10, 30)).sum())


def seat_of(velocity, *crowds):
    """The table that one more vessel takes, among crowds of (mean velocity, vessels)."""
    rng = np.random.default_rng(0)
    shape = rng.normal(0, (500, 500, 0.3, 0.12), (5, 4))
    shape = np.vstack([shape, -shape])
    z = [np.tile(np.add(shape, (0, 0, *mean)), (n // 10, 1)) for mean, n in crowds]
    seats = np.repeat([*range(len(crowds)), -1], [*map(len, z), 1])
    every = atoms(np.vstack([*z, [0, 0, *velocity]]))
    seating = Mixture().seating(every, np.ones(len(seats), bool), seats, np.zeros(len(seats)))
    seating.reseat(np.array([len(seats) - 1]))
    return seats[-1]


def test_the_dirichlet_process_favours_the_popular_table():
    """The vessel's course is a little nearer to that of the small table."""
    assert seat_of((6, -0.01), ((6, 0.2), 200), ((6, -0.2), 10)) == 0
    assert seat_of((6, -0.01), ((6, 0.2), 10), ((6, -0.2), 10)) == 1


def test_the_wasserstein_weight_decides_between_a_tail_and_a_new_flow():
    busy = (6, 0), 400
    assert seat_of((6, 1.0), busy) == 0, "eight deviations out is still a busy lane's tail"
    assert seat_of((6, 3.0), busy) == 1
    assert seat_of((6, 1.4), ((6, 0), 10)) == 1, "a thin lane has no such claim"
