"""Where craft that move are, and what they see from there.

A craft's day is a row of equal cycles. In each it leaves its dock, flies to a sector, tours random
places of it, turns back along the same way, lands, and is off for the rest. The cycles of a fleet
are evenly staggered, so at any time the same share is off, and landings come at a steady rate.
"""

from collections.abc import Callable

import numpy as np
from numpy.typing import NDArray
from scipy.spatial import KDTree

from wakemap.area import Area, Floats
from wakemap.lab.worlds.flows import Ints
from wakemap.lab.worlds.recipe import Recipe
from wakemap.lab.worlds.sectors import Sectors

_DOCK_SPACING_M = 9000
_Way = tuple[Floats, NDArray[np.complex128]]
"""Corners of a flight, and how far along it each lies."""


class Patrols:
    """Any time may be asked for, in any order. `rng` gives one generator for each purpose."""

    def __init__(
        self, area: Area, sectors: Sectors, recipe: Recipe, rng: Callable[..., np.random.Generator]
    ) -> None:
        self._sectors, self._recipe, self._rng = sectors, recipe, rng
        size_m = np.array([area.width_m, area.height_m])
        block_m = size_m / np.maximum(np.round(size_m / _DOCK_SPACING_M), 1)
        self.docks = (sectors.centres // block_m + 0.5) * block_m
        """(craft, 2). Neighbours share one."""
        self._aloft_s = recipe.cycle_s - recipe.cycle_s * recipe.off
        self._phase_s = rng().permutation(len(sectors)) * recipe.cycle_s / len(sectors)
        self._ways: dict[int, tuple[int, _Way]] = {}
        """Each craft's last sortie that was asked for."""

    def at(self, at_s: float) -> tuple[Floats, NDArray[np.bool_]]:
        """Each craft's position, (craft, 2), and whether it is on."""
        sorties, since_s = np.divmod(at_s + self._phase_s, self._recipe.cycle_s)
        out_m = self._recipe.craft_m_s * np.minimum(since_s, self._aloft_s - since_s)
        places = np.array(
            [
                np.interp(out_m[craft], *self._way(craft, int(sortie)))
                for craft, sortie in enumerate(sorties)
            ]
        )
        return np.column_stack([places.real, places.imag]), since_s < self._aloft_s

    def seeing(self, xy: Floats, at_s: float) -> tuple[Ints, Ints]:
        """Pairs of a point's index and a craft that sees it, in the order of the points."""
        places, on = self.at(at_s)
        pairs = KDTree(xy).sparse_distance_matrix(
            KDTree(places[on]), self._recipe.sight_m, output_type="ndarray"
        )
        pairs = pairs[np.lexsort((pairs["j"], pairs["i"]))]
        return pairs["i"], np.flatnonzero(on)[pairs["j"]]

    def _way(self, craft: int, sortie: int) -> _Way:
        if craft not in self._ways or self._ways[craft][0] != sortie:
            self._ways[craft] = sortie, self._draw_way(craft, sortie)
        return self._ways[craft][1]

    def _draw_way(self, craft: int, sortie: int) -> _Way:
        sector = craft
        if self._recipe.motion == "roam":
            sector = int(self._rng(sortie).permutation(len(self._sectors))[craft])
        rng, corners = self._rng(sortie, craft), self.docks[craft : craft + 1] @ (1, 1j)
        along_m = np.zeros(1)
        while along_m[-1] < self._recipe.craft_m_s * self._aloft_s / 2:
            corners = np.r_[corners, self._sectors.sample(sector, 16, rng) @ (1, 1j)]
            along_m = np.r_[0, abs(np.diff(corners)).cumsum()]
        return along_m, corners
