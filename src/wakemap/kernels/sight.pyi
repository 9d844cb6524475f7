import numpy as np
from numpy.typing import NDArray

_Floats = NDArray[np.float64]
_Ints = NDArray[np.int64]

def pairs(
    table: _Floats,
    corners: _Floats,
    turns: _Floats,
    stay: int,
    xy: _Floats,
    run: int,
    boxes: _Floats,
    found: _Ints,
    shares: _Floats,
) -> tuple[int, int]:
    """Fills `found` with points and stays, from one `stay` on, for as long as all points would fit.
    Returns the next stay and the number of pairs. `boxes` has the middle and the half sides of each
    `run` of points, then the farthest east of all up to it, and the farthest west of all from it
    on. Indexing is not checked, so only `Stays` may call this.

    A disc's moving centre sweeps evenly along its longer axis. The variance that is left makes it
    a mixture of sizes, whose mean area is its own. A polygon that stands has the points from which
    a ray crosses an odd number of its edges. One that moves has the share -1 wherever it may reach.
    """

def add(sums: _Floats, to: _Ints, of: _Ints, shares: _Floats, values: _Floats) -> None:
    """For each share in turn: `sums[to] += share * values[of]`."""
