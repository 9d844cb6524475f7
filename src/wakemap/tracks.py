"""From rows in any order to each vessel's last few reports."""

from typing import Any

import numpy as np
from numpy.typing import NDArray

from wakemap.area import Floats
from wakemap.batch import Batch

MAX_VESSELS, MAX_TIMES, FARTHEST_S = 1000, 20, 1200
"""In one call."""
SECONDS = 120, 300, 600
"""The times of a forecast, by default."""
REPORTS = 5
APART_S, WITHIN_S = 25.0, 600.0
REST_M_S = 0.5
"""A slower vessel is at rest."""

Ints = NDArray[np.intp]


class Tracks:
    """Rows by vessel and then by time. Vessels are numbered in the order of their first rows."""

    def __init__(self, rows: Batch) -> None:
        ids = np.arange(len(rows)) if rows.track is None else rows.track
        _, first, inverse = np.unique(ids, return_index=True, return_inverse=True)
        self.first_rows: Ints = np.sort(first)
        vessel = self.first_rows.searchsorted(first[inverse])
        table = np.column_stack([rows.t, rows.x, rows.y, rows.vx, rows.vy])
        self.given_rows: Ints = np.lexsort((*table.T[::-1], vessel))
        """These two number the rows as they were given. All else numbers them as in `table`."""
        self.table: Floats = table[self.given_rows]
        """Rows of t, x, y, vx, vy."""
        self.vessel: Ints = vessel[self.given_rows]
        self.ids: list[int] = ids[self.first_rows].tolist()
        self.last_rows = np.flatnonzero(np.diff(self.vessel, append=-1))
        self._keys = self.vessel + 1j * self.table[:, 0]  # Complex numbers sort as pairs do.

    def latest(self, rows: Ints, later_s: float) -> Ints:
        """The same vessel's last row up to so long after each of `rows`, or -1."""
        found = self._keys.searchsorted(self._keys[rows] + 1j * later_s, "right") - 1
        return np.where(self.vessel[found] == self.vessel[rows], found, -1)

    def before(self, rows: Ints) -> Ints:
        """(n, REPORTS): the reports that end with each of `rows`. Where there are too few, the
        oldest is repeated."""
        chosen, t = [rows], self.table[:, 0]
        for _ in range(REPORTS - 1):
            before = self.latest(chosen[0], -APART_S)
            usable = (before >= 0) & (t[rows] - t[before] <= WITHIN_S)
            chosen.insert(0, np.where(usable, before, chosen[0]))
        return np.transpose(chosen)

    def up_to(self, rows: Ints) -> Floats:
        """(n, REPORTS, 5): those reports themselves."""
        return self.table[self.before(rows)]

    def voyages(self) -> Ints:
        """Each row's voyage, or -1. One begins under way, and ends after WITHIN_S of rest or
        silence."""
        t, every = self.table[:, 0], np.arange(len(self.vessel))
        moves = speeds(self.table) > 2 * REST_M_S
        moved = np.maximum.accumulate(every * moves)
        before = np.append(0, moved[:-1])
        goes_on = moves[before] & (self.vessel[before] == self.vessel) & (t - t[before] <= WITHIN_S)
        return np.where(moves | goes_on, (moves & ~goes_on).cumsum(), -1)


def columns(reports: Floats) -> dict[str, NDArray[Any]]:
    """From `Tracks.up_to` back to rows, with a track of its own for each run of reports."""
    track = np.arange(len(reports)).repeat(reports.shape[1])
    t, x, y, vx, vy = reports.reshape(-1, 5).T
    return Batch(t, x, y, vx, vy, track).columns()


def speeds(reports: Floats) -> Floats:
    """Of anything that ends in vx and vy."""
    return np.sqrt(reports[..., -2] ** 2 + reports[..., -1] ** 2)
