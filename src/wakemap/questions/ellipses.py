"""Covariances in two dimensions, as arrays whose first axis is xx, xy, yy. Vectors are x, y.

Only arithmetic and square roots are used, which every processor rounds alike.
"""

from typing import Any

import numpy as np
from numpy.typing import NDArray

Array = NDArray[Any]
ROUND = np.array([[1], [0], [1]])
"""The covariance of a circle."""


def dot(first: Array, second: Array) -> Array:
    return first[0] * second[0] + first[1] * second[1]


def length(vector: Array) -> Array:
    return np.sqrt(dot(vector, vector))


def to_port(vector: Array) -> Array:
    return np.array([-vector[1], vector[0]])


def outer(vector: Array) -> Array:
    return vector[[0, 0, 1]] * vector[[0, 1, 1]]


def of(root: Array) -> Array:
    """From two rows of n factors: (n, 2, k)."""
    return sum(map(outer, root.T), np.zeros((3, len(root))))


def variance(cov: Array, way: Array) -> Array:
    """Along a unit vector."""
    return cov[0] * way[0] * way[0] + 2 * cov[1] * way[0] * way[1] + cov[2] * way[1] * way[1]


def whitener(cov: Array) -> Array:
    """The inverse of the lower Cholesky factor."""
    xx, xy, yy = cov
    rest = np.sqrt(yy - xy * xy / xx)
    return np.array([1 / np.sqrt(xx), -xy / xx / rest, 1 / rest])


def whitened(by: Array, offset: Any) -> Any:
    """An offset in standard deviations."""
    return by[0] * offset[0], by[1] * offset[0] + by[2] * offset[1]


def falloff(deviations: Any) -> Array:
    """Student's t with six degrees of freedom, as a share of its peak."""
    share = 6 / (6 + dot(deviations, deviations))
    share *= share
    return share * share


def heading(angle: Array) -> Array:
    """Unit vectors, rounded so that every processor gives the same."""
    return np.round([np.cos(angle), np.sin(angle)], 5)


def turned(vector: Array, x_axis: Array) -> Array:
    """By the turn that takes (1, 0) to `x_axis`."""
    return vector * x_axis[0] + to_port(vector) * x_axis[1]
