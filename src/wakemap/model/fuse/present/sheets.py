"""The stated watches of the whole fleet at the probes of all cells.

Each stream keeps *sheets*: its stays, sampled at the pixels of some tiles. A probe reads the sum
of those, but takes its own stream exactly. At a rim, it takes all streams exactly.
"""

import numpy as np

from wakemap.area import Floats
from wakemap.model.fuse.present.traffic import Traffic
from wakemap.model.fuse.watches import EVER, LATELY, PIXEL_M, PIXELS, Watches, exposures
from wakemap.model.learn.moments import Ints
from wakemap.model.publish import pulses, stays

_MEMORY_S = pulses.MEMORY_S[:, None]
_RIM = 0.75
"""A pixel with under this share of a neighbour's watch may lie across some stream's rim."""


class Tiles:
    """Keeps the same array for the same tiles, by which each stream knows that its sheets serve."""

    def __init__(self) -> None:
        self._last = np.zeros(0, np.int64)

    def distinct(self, keys: Ints) -> tuple[Ints, Ints]:
        """The tiles, and each key's place among them."""
        at = self._last.searchsorted(keys)
        if (np.append(self._last, -1)[at] != keys).any():  # One that is no longer wanted may stay.
            self._last = np.unique(keys)
            at = self._last.searchsorted(keys)
        return self._last, at


def at_probes(watches: Watches, cells: Traffic, tiles: Tiles, own: Floats) -> tuple[Floats, Floats]:
    """(kinds, periods, probes, n) seconds, as in `own`, which are each cell's own stream's. Then
    (probes, n), the time as of which they are faded."""
    x, y, now, fleet = cells.wide.real, cells.wide.imag, watches.now, np.zeros(own.shape)
    column, row = np.floor(np.array([x, y]) / PIXEL_M).astype(np.int64) & PIXELS - 1
    wanted, tile = tiles.distinct(stays.tiles_of(x, y))
    pixel, stacks = column * PIXELS + row, watches.stacks(wanted)
    tile_t = np.full(len(wanted), -np.inf)
    for stream, place, _ in stacks.values():
        np.maximum.at(tile_t, place, now[stream])
    t, own_t = tile_t[tile], now[cells.stream]
    at_rim = (own[:, EVER] > 0) & np.c_[[kind not in stacks for kind in (0, 1)]][..., None]
    for kind, (stream, place, stack) in stacks.items():
        slots = np.full((len(now), len(wanted)), -1)
        slots[stream, place] = np.arange(len(place))
        slot = slots[cells.stream, tile]
        sampled = stack.reshape(3, -1).take(slot * PIXELS**2 + pixel, axis=1) * (slot >= 0)
        error = sampled - own[kind]
        error[LATELY] *= np.exp((own_t - t).clip(max=0) / _MEMORY_S[:, None])
        stack[LATELY] *= np.exp((now[stream] - tile_t[place]) / _MEMORY_S)[:, :, None]
        at = (place[:, None] * PIXELS**2 + np.arange(PIXELS**2)).ravel()
        sums = np.array([np.bincount(at, each.ravel(), len(wanted) * PIXELS**2) for each in stack])
        fleet[kind] = sums.take(at := tile * PIXELS**2 + pixel, axis=1) - error
        is_less = fleet[kind, EVER] < _RIM * _most_beside(sums[EVER], wanted).take(at)
        at_rim[kind] = np.where(sampled[EVER] > 0, is_less, own[kind, EVER] > 0)
    if (at_rim := at_rim.any(axis=0)).any():
        t = np.where(at_rim, np.maximum(t, own_t), t)
        fleet[..., at_rim] = _exactly(watches, x[at_rim], y[at_rim], t[at_rim])
    return fleet.clip(0), np.where(fleet[:, EVER].sum(axis=0) > 1e-6, t, -np.inf)


def _most_beside(seconds: Floats, tiles: Ints) -> Floats:
    """For each pixel of some tiles, the most seconds of its four neighbours."""
    inner = np.append(seconds, np.zeros(PIXELS**2)).reshape(-1, PIXELS, PIXELS)
    x, y = stays.tile_corners(tiles) + stays.TILE_M / 2

    def next_to(east: int, north: int) -> Floats:
        keys = stays.tiles_of(x + east * stays.TILE_M, y + north * stays.TILE_M)
        at = tiles.searchsorted(keys)
        return inner[np.where(np.append(tiles, -1)[at] == keys, at, -1)]

    padded = np.pad(inner[:-1], ((0, 0), (1, 1), (1, 1)))
    padded[:, 0, 1:-1], padded[:, -1, 1:-1] = next_to(-1, 0)[:, -1], next_to(1, 0)[:, 0]
    padded[:, 1:-1, 0], padded[:, 1:-1, -1] = next_to(0, -1)[..., -1], next_to(0, 1)[..., 0]
    sides = padded[:, :-2, 1:-1], padded[:, 2:, 1:-1], padded[:, 1:-1, :-2], padded[:, 1:-1, 2:]
    return np.asarray(np.max(sides, axis=0))


def _exactly(watches: Watches, x: Floats, y: Floats, t: Floats) -> Floats:
    """(kinds, periods, n), as of each point's time."""
    (drawn, stream), sums = watches.drawn, np.zeros((3, 2 * len(x)))
    now, kinds = watches.now[stream], stays.kinds(drawn.table)
    each_s = exposures(drawn.table, now)
    for point, stay, share in drawn.covering_in_parts(x, y):
        seconds = share * each_s.take(stay, axis=1)
        seconds[LATELY] *= np.exp((now[stay] - t[point]).clip(max=0) / _MEMORY_S)
        at = kinds[stay] * len(x) + point
        sums += [np.bincount(at, own, 2 * len(x)) for own in seconds]
    return sums.reshape(3, 2, -1).swapaxes(0, 1)
