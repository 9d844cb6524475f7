"""Where the radios of craft that move are at each second, which are on, and which are in touch."""

import numpy as np
from numpy.typing import NDArray

from wakemap.lab.air import groups
from wakemap.lab.worlds import World


class Sorties:
    """Arrays are by second, then by craft."""

    def __init__(self, world: World, seconds: int, range_m: float) -> None:
        places, on = zip(*map(world.places, range(seconds)), strict=True)
        self.places, self.on = np.array(places), np.array(on)
        self._groups = np.full(self.on.shape, -1)
        for labels, at, aloft in zip(self._groups, self.places, self.on, strict=True):
            labels[aloft] = groups(at[aloft], range_m)

    def in_touch(self, craft: int, from_s: float, until_s: float) -> NDArray[np.bool_]:
        """Those that a chain of radios joins to this craft throughout, itself too if it is on."""
        last = len(self._groups) - 1
        labels = self._groups[min(max(int(from_s), 0), last) : int(until_s) + 1]
        return ((labels == labels[:, [craft]]) & (labels >= 0)).all(axis=0)

    def take_offs(self) -> list[list[int]]:
        """Each is a second and a craft."""
        return (np.argwhere(self.on[1:] & ~self.on[:-1]) + np.array([1, 0])).tolist()

    def meetings(self) -> list[list[int]]:
        """The same, for each craft that comes into touch with others that were on already."""
        found = []
        for second in range(1, len(self._groups)):
            (stayed,) = np.nonzero(self.on[second] & self.on[second - 1])
            before, now = self._groups[second - 1 : second + 1, stayed]
            met = ((now[:, None] == now) & (before[:, None] != before)).any(axis=1)
            found += [[second, craft] for craft in stayed[met].tolist()]
        return found
