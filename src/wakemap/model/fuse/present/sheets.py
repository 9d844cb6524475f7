"""The stated watches of the whole fleet at the probes of all cells.

Each stream keeps *sheets*: its stays, sampled at the pixels of some tiles. A probe reads the sum
of those, but takes its own stream exactly. At a rim, it takes all streams exactly.
"""

from collections.abc import Sequence

import numpy as np

from wakemap.area import Floats
from wakemap.kernels import sight
from wakemap.model.fuse.present.traffic import Traffic
from wakemap.model.fuse.watches import EVER, LATELY, Sheet, Watches, exposures
from wakemap.model.fuse.waters import PIXEL_M, PIXELS
from wakemap.model.learn.moments import Ints
from wakemap.model.publish import pulses, stays

_MEMORY_S = pulses.MEMORY_S[:, None]
_PERIODS = PIXELS**2 * np.arange(3)[:, None, None]
_SHEETS_AT_ONCE = 32
"""So many keep to the processor's cache."""
_RIM = 0.75
"""A pixel with under this share of a neighbour's watch may lie across some stream's rim."""


def at_probes(watches: Watches, cells: Traffic, own: Floats) -> tuple[Floats, Floats]:
    """(kinds, periods, probes, n) seconds, as in `own`, which are each cell's own stream's. Then
    (probes, n), the time as of which they are faded."""
    x, y, now = cells.wide.real.copy(), cells.wide.imag.copy(), watches.now
    column, row = (np.floor(each / PIXEL_M).astype(np.int64) & PIXELS - 1 for each in (x, y))
    wanted, tile = _distinct(stays.tiles_of(x, y))
    pixel, sheets = column * PIXELS + row, watches.sheets(wanted)
    tile_t = np.full(len(wanted), -np.inf)
    for stream, place in (_rows(each, wanted) for each in sheets.values()):
        np.maximum.at(tile_t, place, now[stream])
    t, own_t, at = tile_t.take(tile), now.take(cells.stream), tile * PIXELS**2 + pixel
    fleet, at_rim = np.zeros(own.shape), np.zeros(x.shape, bool)
    for kind, total, its in zip(watches.kinds, fleet, own, strict=True):
        sums = np.zeros((3, len(wanted), PIXELS**2))
        for first in range(0, len(each := sheets.get(kind, [])), _SHEETS_AT_ONCE):
            stream, place = _rows(some := each[first : first + _SHEETS_AT_ONCE], wanted)
            stack = np.concatenate([sheet.pixels for sheet in some]).reshape(-1, PIXELS**2)
            left = np.ones(len(place)), *np.exp((now[stream] - tile_t[place]) / _MEMORY_S)
            for period in range(3):
                sight.add(
                    sums[period], place, np.arange(period, len(stack), 3), left[period], stack
                )
            slots = np.full((stream[-1] - stream[0] + 1, len(wanted)), -1)
            slots[stream - stream[0], place] = np.arange(len(place))
            span = slice(*cells.stream.searchsorted([stream[0], stream[-1] + 1]))
            slot = slots.take((cells.stream[span] - stream[0]) * len(wanted) + tile[:, span])
            total[..., span] = stack.take(slot * 3 * PIXELS**2 + pixel[:, span] + _PERIODS)
            total[..., span] *= slot >= 0
        is_sampled = total[EVER] > 0
        if each:  # The sum of all, less the error of its own stream's pixel.
            total -= its
            total[LATELY] *= np.exp((own_t - t).clip(max=0) / _MEMORY_S[:, None])
            np.subtract(sums.reshape(3, -1).take(at, axis=1), total, out=total)
        is_less = total[EVER] < _RIM * _most_beside(sums[EVER], wanted).take(at)
        at_rim |= np.where(is_sampled, is_less, its[EVER] > 0)
    if at_rim.any():
        t = np.where(at_rim, np.maximum(t, own_t), t)
        fleet[..., at_rim] = _exactly(watches, x[at_rim], y[at_rim], t[at_rim])[watches.kinds]
    np.maximum(fleet, 0, out=fleet)
    return fleet, np.where(fleet[:, EVER].sum(axis=0) > 1e-6, t, -np.inf)


def _rows(sheets: Sequence[Sheet], wanted: Ints) -> tuple[Ints, Ints]:
    """For each of their tiles: its stream, and its place among the `wanted`."""
    streams, tiles, _ = zip(*sheets, strict=True)
    return np.repeat(streams, list(map(len, tiles))), wanted.searchsorted(np.concatenate(tiles))


def _distinct(keys: Ints) -> tuple[Ints, Ints]:
    """The tiles, and each key's place among them."""
    first = int(keys.min(initial=1 << 24))
    is_held = np.zeros(max(keys.max(initial=0) - first + 1, 0), bool)
    is_held[keys := keys - first] = True
    places, held = np.empty(len(is_held), np.int32), np.flatnonzero(is_held)
    places[held] = np.arange(len(held))
    return held + first, places.take(keys).astype(np.int64)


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
    for point, stay, share in watches.covering_in_parts(x, y):
        seconds = share * each_s.take(stay, axis=1)
        seconds[LATELY] *= np.exp((now[stay] - t[point]).clip(max=0) / _MEMORY_S)
        at = kinds[stay] * len(x) + point
        sums += [np.bincount(at, own, 2 * len(x)) for own in seconds]
    return sums.reshape(3, 2, -1).swapaxes(0, 1)
