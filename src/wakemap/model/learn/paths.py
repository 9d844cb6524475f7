"""Where each atom has been: its sums by leaf, kept so that it can be moved to another component."""

import numpy as np
from numpy.typing import NDArray

from wakemap.area import Floats
from wakemap.model._runs import Runs
from wakemap.model.learn import moments
from wakemap.model.learn.moments import Ints

MAX_ENTRIES = 12_000
_ATOM_SHIFT = 2 * moments.DEPTH
_SPARE = 512

Entries = tuple[Ints, Ints, Floats]
"""Atoms, leaves and sums."""


class Paths:
    """New rows are summed into open entries. Sealing hands those over, to be filed."""

    def __init__(self) -> None:
        self._runs = Runs()
        self._keys, self._sums = np.zeros(0, np.int64), np.zeros((0, moments.CELL_SUMS))
        self._sealed = self._used = 0

    def __len__(self) -> int:
        return self._sealed

    def add(self, owners: Ints, rows: Floats) -> None:
        """Adds rows (seconds, x, y, vx, vy) in order of time, each with its atom and vessel."""
        if self._used + len(rows) > len(self._keys):
            self._pack(self._keys[: self._sealed], self._sums[: self._sealed], len(rows))
        self._used = self._runs.add(owners, rows, self._keys, self._sums, self._sealed, self._used)

    def restore(self, atom: Ints, leaves: Ints, sums: Floats) -> None:
        """Makes these the sealed entries."""
        self._pack(atom << _ATOM_SHIFT | leaves, sums, 0)

    def seal(self) -> Entries:
        fresh = slice(self._sealed, self._used)
        self._sealed = self._used
        return self._entries(fresh)

    def of(self, chosen: NDArray[np.bool_]) -> Entries:
        """The sealed entries of the chosen atoms."""
        return self._entries(np.flatnonzero(chosen[self._keys[: self._sealed] >> _ATOM_SHIFT]))

    def sizes(self, atoms: int) -> Ints:
        return np.bincount(self._keys[: self._sealed] >> _ATOM_SHIFT, minlength=atoms)

    def keep(self, kept: NDArray[np.bool_]) -> None:
        """Forgets the other atoms, and numbers these afresh. All must be sealed."""
        atom, leaves, sums = self.of(kept)
        self.restore((np.cumsum(kept) - 1)[atom], leaves, sums)

    def _entries(self, at: Ints | slice) -> Entries:
        keys = self._keys[at]
        return keys >> _ATOM_SHIFT, keys & (1 << _ATOM_SHIFT) - 1, self._sums[at]

    def _pack(self, keys: Ints, sums: Floats, room: int) -> None:
        """Makes these the sealed entries, each key once."""
        keys, sums = moments.sum_by(keys, sums)
        fresh, room = slice(self._sealed, self._used), room + _SPARE + len(keys) // 4
        self._keys = np.concatenate([keys, self._keys[fresh], np.zeros(room, np.int64)])
        self._sums = np.concatenate([sums, self._sums[fresh], np.zeros((room, moments.CELL_SUMS))])
        self._sealed, self._used = len(keys), len(self._keys) - room
