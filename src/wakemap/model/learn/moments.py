"""The additive statistics of traffic, and the fleet-wide quadtree that files them.

A row is z = (x, y, vx, vy), weighted by the seconds of vessel time that it stands for. Its *sums*
are w, w z and the lower triangle of w z z^T: fifteen numbers that are added to absorb a row, and
subtracted to take it out again.
"""

import numpy as np
from numpy.typing import NDArray

from wakemap.area import Floats

Ints = NDArray[np.int64]
Keyed = tuple[Ints, Floats]
"""Keys, each with a row of sums."""

SUMS = 15
RUN_SUMS = slice(SUMS, SUMS + 2)
"""Two more columns that leaves and cells have: see `tracks`."""
ROUNDED = RUN_SUMS.stop
"""And a last: how much of w was taken over from a body, and so has been rounded before."""
CELL_SUMS = ROUNDED + 1
LEAF_M = 128.0
DEPTH = 15
"""A cell of level k is 2**k leaves wide. The one cell of level DEPTH covers everything."""
ORIGIN_M = -1024 * LEAF_M
"""The quadtree's south-west corner, beyond the farthest valid position."""

LOWER = np.tril_indices(4)
_SQUARE = np.array([[0, 1, 3, 6], [1, 2, 4, 7], [3, 4, 5, 8], [6, 7, 8, 9]])
_BITS = np.arange(DEPTH)
_SPREAD = ((np.arange(256)[:, None] >> _BITS[:8] & 1) << 2 * _BITS[:8]).sum(axis=1)


def leaf_index(position_m: Floats) -> Ints:
    """The column or row of the leaf at each coordinate."""
    return np.clip((position_m - ORIGIN_M) / LEAF_M, 0, 2**DEPTH - 1).astype(np.int64)


def interleave(column: Ints, row: Ints) -> Ints:
    """Z-order keys: the leaves of any cell are one run of them."""
    low = _SPREAD[column & 255] | _SPREAD[row & 255] << 1
    return low | _SPREAD[column >> 8] << 16 | _SPREAD[row >> 8] << 17


def deinterleave(keys: Ints) -> tuple[Ints, Ints]:
    pairs = keys[:, None] >> 2 * _BITS
    return (pairs & 1) @ (1 << _BITS), (pairs >> 1 & 1) @ (1 << _BITS)


def starts(keys: Ints) -> Ints:
    """Where each run of equal keys begins."""
    first = np.ones(len(keys), bool)
    np.not_equal(keys[1:], keys[:-1], out=first[1:])
    return first.nonzero()[0]


def sum_by(keys: Ints, sums: Floats) -> Keyed:
    """The distinct keys in order, each with the total of its rows."""
    order = np.argsort(keys, kind="stable")
    firsts = starts(keys[order])
    return keys[order[firsts]], np.add.reduceat(sums[order], firsts)


def joined(several: list[Keyed]) -> Keyed:
    keys, sums = zip((np.zeros(0, np.int64), np.zeros((0, CELL_SUMS))), *several, strict=True)
    return np.concatenate(keys), np.concatenate(sums)


def totals(rows: Floats, owners: Ints, count: int) -> Floats:
    """The sum of each owner's rows, added in their order. Owner -1 is left out."""
    width = rows.shape[1]
    places = (owners[:, None] + 1) * width + np.arange(width)
    sums = np.bincount(places.ravel(), rows.ravel(), (count + 1) * width)
    return sums.astype(float, copy=False).reshape(-1, width)[1:]


def outer_sums(z: Floats) -> Floats:
    """(n, 10) the lower triangle of z z^T for each of (n, 4) rows."""
    return z[:, LOWER[0]] * z[:, LOWER[1]]


def gaussians(sums: Floats) -> tuple[Floats, Floats, Floats]:
    """(n, 15) sums of positive weight to seconds (n,), mean (n, 4) and covariance (n, 4, 4)."""
    scaled = sums / sums[:, :1]
    mean = scaled[:, 1:5]
    return sums[:, 0], mean, scaled[:, 5 + _SQUARE] - mean[:, :, None] * mean[:, None, :]


def gaussian_sums(seconds: Floats, mean: Floats, cov: Floats) -> Floats:
    """The inverse of `gaussians`."""
    second = cov[:, LOWER[0], LOWER[1]] + mean[:, LOWER[0]] * mean[:, LOWER[1]]
    return np.column_stack([np.ones_like(seconds), mean, second]) * seconds[:, None]


def passes(seconds: Floats, mean: Floats, size_m: Floats) -> Floats:
    """How many times a vessel's track would cross each cell, however often it was measured."""
    return seconds * np.sqrt(mean[:, 2] * mean[:, 2] + mean[:, 3] * mean[:, 3]) / size_m


def runs(firsts: Ints, lengths: Ints) -> Ints:
    """The ranges first, first + 1, ... of the given lengths, end to end."""
    offsets = np.cumsum(lengths) - lengths
    return np.repeat(firsts - offsets, lengths) + np.arange(lengths.sum())
