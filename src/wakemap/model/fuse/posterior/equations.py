"""One pattern's sufficient statistics, and their recursive update.

A field is a sum of splines, f(x) = phi(x)^T beta. So rows (x, y) of weight w enter its posterior
only through the *normal equations*: the sums of w phi phi^T, w phi y and w y^2. Those have a fixed
size. They absorb a new cell by addition, and give up a replaced one by subtraction.
"""

import math
from collections import Counter
from collections.abc import Sequence
from functools import cache
from itertools import chain, pairwise
from typing import NamedTuple

import numpy as np

from wakemap.area import Floats
from wakemap.model.fuse import cells as stored
from wakemap.model.fuse.cells import Cells
from wakemap.model.fuse.posterior import splines
from wakemap.model.learn.moments import Ints, starts
from wakemap.model.settings import posterior as settings

_QUANTUM = 2.0**-16
"""Rows are rounded to this, so sums of their products are exact, and the same in any order."""
_CELLS_AT_ONCE = 300
"""The products of their rows stay in the processor's cache."""
_WHOLE = np.dtype(f"V{stored.STORED.itemsize}")
_SQUARE_BITS = 40  # See `splines.square_of`.


@cache
def _factors(outputs: int, further: int) -> Ints:
    """(2, m): for each of a square's sums, the two columns of a row whose product it adds up."""
    moments = np.indices((9, outputs)).reshape(2, -1) + np.array([[0], [9]])
    return np.hstack([splines.PAIRS, moments, [9 + np.arange(outputs + further + 1)] * 2])


def products(key: Ints, rows: Floats, sign: Floats, outputs: int) -> tuple[Ints, Floats]:
    """The distinct keys of (n, j) rows of sqrt(w) [phi, y, further columns], and their sums."""
    order = key.argsort()
    columns = np.ones((rows.shape[1] + 1, len(key)))
    columns[:-1] = np.rint(rows.T.take(order, axis=1) / _QUANTUM) * _QUANTUM
    first, second = _factors(outputs, rows.shape[1] - 9 - outputs)
    each = (columns * sign[order])[first]
    each *= columns[second]
    firsts = starts(key[order])
    return key[order[firsts]], np.add.reduceat(each, firsts, axis=1).T


class Sums(NamedTuple):
    """The normal equations in each of s squares, for rows of k outputs and e further columns."""

    table: Floats
    outputs: int

    @property
    def gram(self) -> Floats:
        """(s, 45): w phi phi^T, as `splines.PAIRS`"""
        return self.table[:, :45]

    @property
    def moments(self) -> Floats:
        """(s, 9, k): w phi y^T"""
        return self.table[:, 45 : 45 + 9 * self.outputs].reshape(-1, 9, self.outputs)

    @property
    def squares(self) -> Floats:
        """(s, k + e + 1): w y^2, the same of the further columns, and the rows' number"""
        return self.table[:, 45 + 9 * self.outputs :]

    def totals(self) -> list[float]:
        return (np.ones(len(self.table)) @ self.squares).tolist()

    def plus(self, at: Ints, sums: Floats) -> "Sums":
        """A copy, since an older map may still read this one."""
        table = self.table.copy()
        table[at] += sums
        return Sums(table, self.outputs)

    def moved(self, old: Ints, new: Ints) -> "Sums":
        """From the `old` squares to the `new` ones, with zeros in any others."""
        _, source, target = np.intersect1d(old, new, assume_unique=True, return_indices=True)
        table = np.zeros((len(new), self.table.shape[1]))
        table[target] = self.table[source]
        return Sums(table, self.outputs)


def spacing_m(cells: Cells, breadth: float) -> float:
    """The finest of a ladder of knot spacings that the cells deserve and the budget allows. A
    broad field bends less than a lane, and gets knots twice as far apart."""
    seconds, xy = cells["seconds"].astype(float), cells["mean"].T[:2].astype(float, "C").T
    octaves = (seconds * np.log2(settings.KNOT_CELLS * cells["size_m"].astype(float))).sum()
    rung = round(2 * octaves / seconds.sum() + 2 * breadth)
    while True:
        spacing = math.sqrt(2**rung)
        excess = len(splines.distinct(splines.square_of(xy, spacing))) / settings.MAX_SQUARES
        if excess <= 1:
            return spacing
        rung += max(1, int(math.log2(excess)))  # A rung doubles the area of a square.


def value_rows(cells: Cells, spacing: Floats) -> tuple[Ints, Floats]:
    """Each cell stands in as four rows, at either end of its two axes. Their squares, and
    sqrt(w) [phi, log speed, course, scatter along, scatter across] as (4 n, 14)."""
    mean, root, seconds = cells["mean"], cells["root"], cells["seconds"]
    axes = math.sqrt(2) * np.moveaxis(root[:, :, :2], 2, 0)
    z = np.concatenate([mean + axes, mean - axes]).reshape(-1, 4)
    speed, course = stored.polar(mean[:, 2:])
    scatter = np.sqrt(stored.along_and_across(course, root[:, 2:, 2:])) / speed
    speed, course = stored.polar(z[:, 2:])
    place = z[:, :2] / np.tile(spacing, 4)[:, None]
    phi = splines.basis(place - np.floor(place))
    scatter = np.tile(scatter.clip(max=settings.MOST_SCATTER), 4)
    rows = np.column_stack([phi, np.log(speed), course, scatter.T])
    w = np.tile(seconds / (1 + seconds / settings.SATURATION_S) / 4, 4)
    return splines.square_of(place, 1), np.sqrt(w)[:, None] * rows


def slope_rows(cells: Cells, spacing: Floats) -> tuple[Ints, Floats]:
    """The slope of speed within tracks, which no vessel's own pace disturbs, observes the field's
    derivative along the course. It also holds h for each HASTE_PER_S by which all gathered speed.
    The squares, and sqrt(w) [d phi, slope, h, slope + h] as (n, 12)."""
    place, (information, moment) = cells["mean"][:, :2] / spacing[:, None], cells["runs"].T
    speed, course = stored.polar(cells["mean"][:, 2:])
    phi = splines.basis(place - np.floor(place), course / spacing[:, None])
    root_w = speed / np.sqrt(1 / information + settings.SLOPE_FLOOR**2)
    slope, haste = moment / information / speed, settings.HASTE_PER_S / speed
    rows = root_w[:, None] * np.column_stack([phi, slope, haste, slope + haste])
    return splines.square_of(place, 1), rows


class Equations:
    """The normal equations of some pieces. They depend on nothing but which pieces those are."""

    grid: splines.Grid

    def __init__(self) -> None:
        self._reset()

    def _reset(self) -> None:
        self._spacing, self._pieces = 0.0, Counter[bytes]()
        self._squares = self._occupied = np.zeros(0, np.int64)
        self.values, self.slopes = Sums(np.zeros((0, 78)), 3), Sums(np.zeros((0, 67)), 2)

    def _changes(self, wanted: Counter[bytes], spacing: float) -> list[bytes]:
        """The cells to absorb, and those to give up. Most of a changed piece's are neither."""
        if spacing != self._spacing:
            self._reset()
        self._spacing = 0.0  # An update that fails half way must not be built upon.
        if not self._pieces:
            return [b"".join(wanted.elements()), b""]
        changed = dict(wanted.items() ^ self._pieces.items())
        new, old = (
            stored.joined(piece * held[piece] for piece in changed)
            for held in (wanted, self._pieces)
        )
        both = zip((new, old), stored.paired(new, old), strict=True)
        return [np.delete(cells.view(_WHOLE), same).tobytes() for cells, same in both]

    def _add(self, squares: Ints, sums: Floats, sloped: bool) -> None:
        at = self._squares.searchsorted(squares)
        if at[-1] == len(self._squares) or (self._squares[at] != squares).any():
            self._move(splines.distinct(np.concatenate([self._squares, squares])))
            at = self._squares.searchsorted(squares)
        if sloped:
            self.slopes = self.slopes.plus(at, sums)
        else:
            self.values = self.values.plus(at, sums)

    def _settle(self, pieces: Counter[bytes], spacing: float) -> None:
        occupied = self._squares[self.values.table[:, -1] + self.slopes.table[:, -1] > 0]
        if not np.array_equal(occupied, self._occupied):
            self._occupied, self.grid = occupied, splines.Grid(occupied, spacing, settings.RANGE_M)
        self._move(self.grid.squares)
        self._spacing, self._pieces = spacing, pieces

    def _move(self, squares: Ints) -> None:
        if not np.array_equal(squares, self._squares):
            self.values = self.values.moved(self._squares, squares)
            self.slopes, self._squares = self.slopes.moved(self._squares, squares), squares


def update(
    several: Sequence[Equations], pieces: Sequence[Sequence[bytes]], spacings: Sequence[float]
) -> None:
    """Each absorbs those of its pieces that are new, and gives up those that are gone."""
    wanted = list(map(Counter, pieces))
    changes = list(chain.from_iterable(map(Equations._changes, several, wanted, spacings)))
    changed = stored.joined(changes)
    sizes = [len(some) // stored.STORED.itemsize for some in changes]
    owners, gone = np.divmod(np.arange(len(changes)).repeat(sizes), 2)
    for some in (slice(at, at + _CELLS_AT_ONCE) for at in range(0, len(owners), _CELLS_AT_ONCE)):
        own, owner, sign = stored.widened(changed[some]), owners[some], 1.0 - 2 * gone[some]
        spacing, key = np.take(spacings, owner), owner << _SQUARE_BITS
        square, rows = value_rows(own, spacing)
        values = products(np.tile(key, 4) | square, rows, np.tile(sign, 4), 3)
        at = np.flatnonzero(own["runs"][:, 0] > 0)
        square, rows = slope_rows(own.take(at), spacing[at])
        slopes = products(key[at] | square, rows, sign[at], 2)
        for sloped, (keys, sums) in (False, values), (True, slopes):
            owner, square = np.divmod(keys, 1 << _SQUARE_BITS)
            for start, stop in pairwise([*starts(owner).tolist(), len(owner)]):
                several[owner[start]]._add(square[start:stop], sums[start:stop], sloped)
    for equations, own_pieces, own_spacing in zip(several, wanted, spacings, strict=True):
        equations._settle(own_pieces, own_spacing)
