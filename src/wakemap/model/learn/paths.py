"""Where each atom has been: its sums by leaf, kept so that it can be moved to another component."""

import msgspec
import numpy as np
from numpy.typing import NDArray

from wakemap.area import Floats
from wakemap.model.learn import moments
from wakemap.model.learn.moments import Ints

MAX_ENTRIES = 6000
_ATOM_SHIFT = 2 * moments.DEPTH


class Paths(msgspec.Struct):
    """Entries under the sorted keys atom << _ATOM_SHIFT | leaf."""

    keys: Ints = msgspec.field(default_factory=lambda: np.zeros(0, np.int64))
    sums: Floats = msgspec.field(default_factory=lambda: np.zeros((0, moments.CELL_SUMS)))

    def add(self, atom: Ints, leaves: Ints, sums: Floats) -> None:
        """Adds what `entries` gave."""
        keys = atom << _ATOM_SHIFT | leaves
        at = self.keys.searchsorted(keys)
        fresh = at == self.keys.searchsorted(keys, "right")
        self.sums[at[~fresh]] += sums[~fresh]
        if fresh.any():
            self.keys = np.insert(self.keys, at[fresh], keys[fresh])
            self.sums = np.insert(self.sums, at[fresh], sums[fresh], axis=0)

    def of(self, chosen: NDArray[np.bool_]) -> tuple[Ints, Ints, Floats]:
        """The atoms, leaves and sums of the chosen atoms' entries."""
        at = np.flatnonzero(chosen[self.keys >> _ATOM_SHIFT])
        return *_split(self.keys[at]), self.sums[at]

    @property
    def is_full(self) -> bool:
        return len(self.keys) > MAX_ENTRIES

    def oldest(self, by_age: Ints) -> Ints:
        """The first of these atoms, without which an eighth of the room would be free."""
        held = np.bincount(self.keys >> _ATOM_SHIFT, minlength=len(by_age))[by_age]
        return by_age[np.cumsum(held) - held < len(self.keys) - MAX_ENTRIES * 7 // 8]

    def keep(self, kept: NDArray[np.bool_]) -> None:
        """Forgets the other atoms, and numbers these afresh."""
        atom, leaves, self.sums = self.of(kept)
        self.keys = (np.cumsum(kept) - 1)[atom] << _ATOM_SHIFT | leaves


def _split(keys: Ints) -> tuple[Ints, Ints]:
    return keys >> _ATOM_SHIFT, keys & (1 << _ATOM_SHIFT) - 1


def entries(atom: Ints, z: Floats, seconds: Floats, runs: Floats) -> tuple[Ints, Ints, Floats]:
    """The sums of (n, 4) rows by atom and leaf: w (1, z, z z') for a weight w, and their runs."""
    leaves = moments.interleave(*moments.leaf_index(z[:, :2].T))
    weight = seconds[:, None]
    sums = np.hstack([weight, weight * z, weight * moments.outer_sums(z), runs])
    keys, sums = moments.sum_by(atom << _ATOM_SHIFT | leaves, sums)
    return *_split(keys), sums
