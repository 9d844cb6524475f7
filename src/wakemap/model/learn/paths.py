"""Where each atom has been: its sums by leaf, kept so that it can be moved to another component."""

import msgspec
import numpy as np
from numpy.typing import NDArray

from wakemap.area import Floats
from wakemap.model.learn import moments
from wakemap.model.learn.moments import Ints

MAX_ENTRIES = 4000
"""They are most of a learner's state, at 152 B each."""
_WAITING = 13  # Batches between poolings. It is prime, so that few coincide with a sweep.
_ATOM_SHIFT = 2 * moments.DEPTH

Entries = tuple[Ints, Ints, Floats]
"""Atoms, leaves and sums."""


def entries(atom: Ints, z: Floats, seconds: Floats, runs: Floats) -> Entries:
    """The sums of (n, 4) rows by atom and leaf: w (1, z, z z') for a weight w, and their runs."""
    leaves = moments.interleave(*moments.leaf_index(z[:, :2].T))
    weight = seconds[:, None]
    sums = np.hstack([weight, weight * z, weight * moments.outer_sums(z), runs, 0 * weight])
    return _split(*moments.sum_by(atom << _ATOM_SHIFT | leaves, sums))


def no_entries() -> Entries:
    return _split(*moments.joined([]))


class Paths(msgspec.Struct):
    chunks: list[moments.Keyed] = []
    """Keys, atom << _ATOM_SHIFT | leaf, with their sums: the pooled ones, then each batch's."""

    def add(self, atom: Ints, leaves: Ints, sums: Floats) -> None:
        self.chunks.append((atom << _ATOM_SHIFT | leaves, sums))
        if len(self.chunks) > _WAITING:
            self.chunks = [moments.sum_by(*moments.joined(self.chunks))]

    def of(self, chosen: NDArray[np.bool_]) -> Entries:
        """The entries of the chosen atoms."""
        return _split(*self._of(chosen))

    @property
    def is_full(self) -> bool:
        return bool(self.chunks) and len(self.chunks[0][0]) > MAX_ENTRIES

    def oldest(self, by_age: Ints) -> Ints:
        """Once it is full, the first of these atoms, which leave an eighth of the room free."""
        keys = self.chunks[0][0]
        held = np.bincount(keys >> _ATOM_SHIFT, minlength=len(by_age))[by_age]
        return by_age[np.cumsum(held) - held < len(keys) - MAX_ENTRIES * 7 // 8]

    def keep(self, kept: NDArray[np.bool_]) -> None:
        """Forgets the other atoms, and numbers these afresh."""
        keys, sums = self._of(kept)
        keys -= np.cumsum(~kept)[keys >> _ATOM_SHIFT] << _ATOM_SHIFT
        self.chunks = [moments.sum_by(keys, sums)]

    def _of(self, chosen: NDArray[np.bool_]) -> moments.Keyed:
        wanted = [(keys, sums, chosen[keys >> _ATOM_SHIFT]) for keys, sums in self.chunks]
        return moments.joined([(keys[at], sums[at]) for keys, sums, at in wanted])


def _split(keys: Ints, sums: Floats) -> Entries:
    return keys >> _ATOM_SHIFT, keys & (1 << _ATOM_SHIFT) - 1, sums
