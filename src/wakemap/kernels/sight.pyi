import numpy as np
from numpy.typing import NDArray

_Floats = NDArray[np.float64]
_Ints = NDArray[np.int64]

def pairs(
    table: _Floats,
    stay: int,
    outline: float,
    xy: _Floats,
    run: int,
    boxes: _Floats,
    found: _Ints,
    shares: _Floats,
) -> tuple[int, int]:
    """Fills `found` with points and stays, from one `stay` on, for as long as all points would fit.
    Returns the next stay and the number of pairs. `boxes` has the middle and the half sides of each
    `run` of points.

    A disc's moving centre sweeps evenly along its longer axis. The variance that is left makes it
    a mixture of sizes, whose mean area is its own. A polygon has the share 1 wherever an `outline`
    of so many radii may reach, and is left to the caller.
    """

def add(sums: _Floats, points: _Ints, stays: _Ints, shares: _Floats, values: _Floats) -> None:
    """For each pair in turn, adds that share of its stay's row of `values` to its point's row."""
