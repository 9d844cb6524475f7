"""The density of a velocity under the candidates at its point."""

from typing import Protocol

import numpy as np
from numpy.typing import NDArray

from wakemap.area import Floats
from wakemap.model import Parts


class Gaussians(Protocol):
    @property
    def weight(self) -> Floats: ...
    @property
    def mean(self) -> Floats: ...
    @property
    def cov(self) -> Floats: ...


def log_densities(found: Gaussians, parts: Parts | None, velocity: Floats) -> Floats:
    """For each candidate and its own row of `velocity`, log(weight * density)."""
    each = _log_normal(found, velocity)
    if parts:
        each[parts.candidate] = -np.inf
        np.logaddexp.at(each, parts.candidate, _log_normal(parts, velocity[parts.candidate]))
    return each


def by_point(each: Floats, point: NDArray[np.integer], count: int) -> Floats:
    """The log of each point's sum, or NaN where it has no candidate."""
    total = np.full(count, -np.inf)
    np.logaddexp.at(total, point, each)
    return np.where(np.bincount(point, minlength=count) > 0, total, np.nan)


def squared_distance(error: Floats, cov: Floats) -> Floats:
    """Mahalanobis: errors (n, 2) under covariances (n, 2, 2)."""
    return np.einsum("ni,ni->n", error, np.linalg.solve(cov, error[:, :, None])[:, :, 0])


def _log_normal(gaussians: Gaussians, velocity: Floats) -> Floats:
    distance = squared_distance(velocity - gaussians.mean, gaussians.cov)
    log_normal = -0.5 * (distance + np.linalg.slogdet(gaussians.cov)[1]) - np.log(2 * np.pi)
    return np.log(np.maximum(gaussians.weight, 1e-300)) + log_normal
