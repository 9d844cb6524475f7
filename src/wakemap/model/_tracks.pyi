import numpy as np
from numpy.typing import NDArray

from wakemap.area import Floats
from wakemap.model.learn.moments import Ints

CONFIRMED_HITS: int
"""Rows in a track that show it to be a vessel, and no false return."""

class Tracker:
    used: int
    folds: int
    vessels: int
    interval_s: float
    """The seconds that a row lately stood for."""
    tracked_share: float
    """The recent share of rows that were in confirmed tracks."""
    sensor: dict[str, float]
    """What successive rows have shown: velocity_variance, position_variance and interval_s."""

    def hold(self, atoms: NDArray[np.void], used: int) -> None:
        """Works on these atoms. After those in use, there must be a spare one for each row."""

    def follow(self, columns: Floats, track: Ints | None, order: Ints) -> tuple[Ints, Floats, bool]:
        """Adds the (5, n) t, x, y, vx, vy to the atoms, in the given order of time.

        Returns each row's atom and vessel; its seconds, x, y, vx, vy; and whether there is news: a
        new atom, a newly confirmed one, or a vessel far from its last row.
        """

    def tally(self) -> dict[int, tuple[int, float, float]]:
        """Marks all rows as counted. By component: how many were not, and their atoms' times."""

    def segments(self) -> Floats:
        """Each atom's straight-line fit in time, as 15 moments of weight one, and a zero."""
