"""A stream's exact sums at the quadtree's finest level, from which its cells are totalled."""

import numpy as np

from wakemap.area import Floats
from wakemap.model.learn import moments
from wakemap.model.learn.moments import Ints

EMPTY_SECONDS = 1e-4
"""Less weight than this is what subtraction leaves of nothing."""


class Leaves:
    """Sums by key. Keys are kept sorted, and point into a pool so that inserting moves little."""

    def __init__(self, keys: Ints, sums: Floats) -> None:
        self.keys, self._pool = moments.sum_by(keys, sums)
        self._slots = np.arange(len(self.keys))

    def __len__(self) -> int:
        return len(self.keys)

    def add(self, keys: Ints, sums: Floats) -> None:
        """Adds sums under sorted, distinct keys."""
        at = np.searchsorted(self.keys, keys)
        fresh = at == np.searchsorted(self.keys, keys, "right")
        if fresh.any():
            used, needed = len(self), len(self) + np.count_nonzero(fresh)
            if needed > len(self._pool):
                spare = np.zeros((needed + needed // 4 - used, moments.CELL_SUMS))
                self._pool = np.concatenate([self._pool[:used], spare])
            self.keys = np.insert(self.keys, at[fresh], keys[fresh])
            self._slots = np.insert(self._slots, at[fresh], np.arange(used, needed))
            at = np.searchsorted(self.keys, keys)
        self._pool[self._slots[at]] += sums

    def between(self, start: int, stop: int) -> tuple[Ints, Floats]:
        """The keys and sums in a range of keys, but for those that were emptied."""
        first, last = np.searchsorted(self.keys, [start, stop])
        sums = self._pool[self._slots[first:last]]
        held = np.abs(sums[:, 0]) >= EMPTY_SECONDS
        return self.keys[first:last][held], sums[held]

    def totals(self, starts: Ints, stops: Ints) -> Floats:
        """(n, 17): the total of each range of keys."""
        first = np.searchsorted(self.keys, starts)
        lengths = np.searchsorted(self.keys, stops) - first
        totals = np.zeros((len(starts), moments.CELL_SUMS))
        held = lengths > 0
        if held.any():
            sums = self._pool[self._slots[moments.runs(first, lengths)]]
            totals[held] = np.add.reduceat(sums, (np.cumsum(lengths) - lengths)[held])
        return totals
