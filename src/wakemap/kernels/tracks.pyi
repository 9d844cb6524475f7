import numpy as np
from numpy.typing import NDArray

from wakemap.area import Floats

def follow(
    table: NDArray[np.void],
    used: int,
    rows: Floats,
    ids: NDArray[np.int64] | None,
    gates: Floats,
    vessels: int,
    owners: NDArray[np.int64],
    steps: Floats,
) -> tuple[int, int]:
    """Adds (n, 6) rows of t, x, y, vx, vy and log clutter to the atoms, in the order given.

    Fills in each row's atom, and its (n, 7) step, which must come zeroed: the seconds since its
    track's last row, that row's x, y, vx, vy, and the two increments of its run. Returns the new
    `used` and `vessels`.
    """
