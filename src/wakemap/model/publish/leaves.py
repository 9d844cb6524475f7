"""A stream's exact sums at the quadtree's finest level, from which its cells can be cut afresh."""

import msgspec
import numpy as np

from wakemap.area import Floats
from wakemap.model.learn import moments
from wakemap.model.learn.moments import Ints

EMPTY_SECONDS = 1e-4
"""Less weight than this is what subtraction leaves of nothing."""


class Leaves(msgspec.Struct):
    """Sums by key. Keys are kept sorted, and point into a pool so that inserting moves little."""

    keys: Ints = msgspec.field(default_factory=lambda: np.zeros(0, np.int64))
    slots: Ints = msgspec.field(default_factory=lambda: np.zeros(0, np.int64))
    pool: Floats = msgspec.field(default_factory=lambda: np.zeros((0, moments.CELL_SUMS)))

    @classmethod
    def of(cls, keys: Ints, sums: Floats) -> "Leaves":
        keys, sums = moments.sum_by(keys, sums)
        return cls(keys, np.arange(len(keys)), sums)

    def __len__(self) -> int:
        return len(self.keys)

    def add(self, keys: Ints, sums: Floats) -> None:
        """Adds sums under sorted, distinct keys."""
        at = self.keys.searchsorted(keys)
        fresh = at == self.keys.searchsorted(keys, "right")
        if fresh.any():
            used, needed = len(self), len(self) + np.count_nonzero(fresh)
            if needed > len(self.pool):
                spare = np.zeros((needed + needed // 8 - used, moments.CELL_SUMS))
                self.pool = np.concatenate([self.pool[:used], spare])
            self.keys = np.insert(self.keys, at[fresh], keys[fresh])
            self.slots = np.insert(self.slots, at[fresh], np.arange(used, needed))
            at = self.keys.searchsorted(keys)
        self.pool[self.slots[at]] += sums

    def between(self, start: int, stop: int) -> tuple[Ints, Floats]:
        """The keys and sums in a range of keys, but for those that were emptied."""
        first, last = self.keys.searchsorted([start, stop])
        sums = self.pool[self.slots[first:last]]
        held = np.abs(sums[:, 0]) >= EMPTY_SECONDS
        return self.keys[first:last][held], sums[held]

    def within(self, starts: Ints, stops: Ints) -> tuple[Ints, Ints, Floats]:
        """The leaves with weight in some ranges of keys: each one's range, key and sums."""
        first = self.keys.searchsorted(starts)
        lengths = self.keys.searchsorted(stops) - first
        sums = self.pool[self.slots[at := moments.runs(first, lengths)]]
        held = sums[:, 0] >= EMPTY_SECONDS
        return np.arange(len(starts)).repeat(lengths)[held], self.keys[at[held]], sums[held]

    def totals(self, starts: Ints, stops: Ints) -> Floats:
        """The total of each range of keys."""
        first = self.keys.searchsorted(starts)
        lengths = self.keys.searchsorted(stops) - first
        totals = np.zeros((len(starts), moments.CELL_SUMS))
        held = lengths > 0
        if held.any():
            sums = self.pool[self.slots[moments.runs(first, lengths)]]
            totals[held] = np.add.reduceat(sums, (np.cumsum(lengths) - lengths)[held])
        return totals
