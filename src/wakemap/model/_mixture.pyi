import numpy as np
from numpy.typing import ArrayLike, NDArray

from wakemap.area import Floats
from wakemap.model.learn.moments import Ints

def evidence(moments: Floats, prior: Floats) -> Floats:
    """The log evidence of each (n, 15) table: (n - 1)! times its marginal likelihood."""

def seat(
    atoms: Floats,
    loose: Floats,
    founder: NDArray[np.uint8],
    seats: Ints,
    tables: Floats,
    order: Ints,
    parameters: Floats,
    stay: Floats,
) -> int:
    """Reseats the atoms of `order`, updating `seats` and `tables`. Returns how many moved.

    An atom whose `loose` score beats every table opens an empty one if it is a `founder`, and is
    otherwise left at seat -1. Its present table gets the atom's bonus in `stay`.
    """

def wasserstein(
    mean_a: ArrayLike, cov_a: ArrayLike, mean_b: ArrayLike, cov_b: ArrayLike
) -> tuple[float, float]:
    """The 2-Wasserstein distance of two plane Gaussians: plain, and whitened by cov_a + cov_b."""
