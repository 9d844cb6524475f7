"""Whether a gate may lie between two berths, where vessels end and others begin.

A gate's draws sail over such a gap. But the rows lack it, as they would lack a strip that a sensor
cannot see, and the cells have been cut at it. Vessels that halt at the line may not cross it
either. So the margin holds both the count and what the gap leaves of it.

Where the rows are too few to show a gap, or other vessels fill it, the cells name the ninths of
their squares in which tracks end and others begin.
"""

import numpy as np
from numpy.lib.stride_tricks import sliding_window_view

from wakemap.area import Floats
from wakemap.model import NINTHS, MapCells, doubted
from wakemap.questions.ellipses import Array
from wakemap.tracks import REST_M_S, Ints, speeds

_STEP_M, _STEP_CELLS, _STEPS = 24, 0.0375, 8
"""Draws are counted in so many steps to either side of the line. A large cell's ends are rough."""
_WIDTHS, _LACKING, _NATS = (2, 4, 8), 0.35, 3
"""A gap is so many steps wide, and lacks this share of the count, with so much evidence."""
_HALT_M, _HALT_M_S, _HALT_SHARE = 100, 3, 0.3
"""Vessels halt in a cell whose places deviate by less along its course, which is so slow, and whose
speeds deviate by this share."""
_BEYOND_M, _BESIDE_M, _ALIKE = 64, 250, 0.7
"""A berth may lie so far beyond its ninth. It concerns the traffic so far aside, whose course has
this cosine with its own."""


def at_berths(cells: MapCells, vessels: Floats, crossing: Floats, rates: Floats) -> float:
    """How much may be false of the `rates` of (4, n) crossings, each a place and a velocity.
    It is no more than the traffic that the cells which name the berths have in doubt."""
    named = np.flatnonzero(cells.ninths)
    cell, ninth = (cells.ninths[named, None] >> np.arange(9) & 1).nonzero()
    size_m, mean = cells.size_m[cell := named[cell]], cells.mean[cell]
    middle = ((mean[:, :2] // size_m[:, None]) @ (1, 1j) + NINTHS[ninth]) * size_m
    way = np.exp(1j * np.arctan2(mean[:, 3], mean[:, 2]))
    place, velocity = crossing[::2, :, None] + 1j * crossing[1::2, :, None]
    off, half_m = (place - middle) / way, size_m / 6 * (abs(way.real) + abs(way.imag))
    is_near = (abs(off.real) < half_m + _BEYOND_M) & (abs(off.imag) < half_m + _BESIDE_M)
    is_near &= (velocity / way).real > _ALIKE * abs(velocity)
    near, shares = np.unique(cell[is_near.any(axis=0)]), doubted(cells.ninths)
    most = 2 * (shares * vessels * speeds(cells.mean) / cells.size_m)[near].sum()
    return float(min(rates @ (is_near * shares[cell]).max(axis=1, initial=0), most))


class Abreast:
    """What one vessel in each cell adds to a second's count, at each step from a gate."""

    def __init__(self, cells: MapCells, row_s: Floats) -> None:
        self._cells, self._row_s = cells, row_s
        self._step_m = np.maximum(_STEP_M, _STEP_CELLS * cells.size_m)
        self._rates = np.zeros((2, 2 * _STEPS, len(row_s)))

    def add(self, at: Ints, weight: Floats, in_s: Floats, speed: Floats) -> None:
        """Some cells' draws cross in these times, with (2, cells, draws) weights for either way."""
        pace = speed / self._step_m[at, None]
        cell, draw = ((abs(step := in_s * pace) < _STEPS) & weight.any(axis=0)).nonzero()
        key = (np.floor(step[cell, draw]).astype(int) + _STEPS) * len(at) + cell
        for rates, own in zip(self._rates, weight[:, cell, draw] * pace[cell, draw], strict=True):
            sums = np.bincount(key, own, 2 * _STEPS * len(at))
            rates[:, at] += sums.reshape(-1, len(at)) / in_s.shape[1]

    def excess(self, passes: Floats, vessels: Floats, at_rim: Array) -> Floats:
        """The share of each way's count that may be false. `passes` are the (2, cells) rates that
        sailing gives. Those `at_rim` of the watched water lack rows for that reason."""
        cells, speed = self._cells, speeds(self._cells.mean).clip(REST_M_S)
        along = np.einsum("nkij,ni->knj", cells.root.reshape(-1, 2, 2, 4), cells.mean[:, 2:])
        spread_m, surge = np.linalg.norm(along, axis=2) / speed
        halts = (spread_m < _HALT_M) & (speed < _HALT_M_S) & (surge > _HALT_SHARE * speed)
        shown = np.where(at_rim[:, None], passes[:, None], self._rates * ~halts) @ vessels
        shown /= (passes @ vessels).clip(1e-300)[:, None]

        lacks, excess = [], np.zeros(2)
        for steps in _WIDTHS:
            stretches = sliding_window_view(shown[:, _STEPS - steps : _STEPS + steps], steps, 1)
            left = stretches.mean(axis=2).min(axis=1).clip(1e-9, 1)
            has_row = (steps * self._step_m / speed / self._row_s).clip(max=1)
            nats = passes @ (cells.seconds * has_row) * (left * np.log(left) + 1 - left)
            lacks.append(1 - left > _LACKING)
            # Cells blur up to half of a gap.
            excess = np.maximum(excess, 2 * (1 - left) * (lacks[-1] & (nats > _NATS)))
        # A wider stretch only bears out the narrowest. Traffic may end beyond the line.
        return np.asarray(excess.clip(max=1) * lacks[0])
