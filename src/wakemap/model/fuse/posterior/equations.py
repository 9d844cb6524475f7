"""One pattern's sufficient statistics, and their recursive update.

A field is a sum of splines, f(x) = phi(x)^T beta. So rows (x, y) of weight w enter its posterior
only through the *normal equations*: the sums of w phi phi^T, w phi y and w y^2. Those have a fixed
size. They absorb a new cell by addition, and give up a replaced one by subtraction.
"""

import math
from collections import Counter
from collections.abc import Sequence
from itertools import pairwise
from typing import NamedTuple

import numpy as np

from wakemap.area import Floats
from wakemap.model.fuse.posterior import cells as stored
from wakemap.model.fuse.posterior import splines
from wakemap.model.fuse.posterior.cells import Cells
from wakemap.model.learn.moments import Ints
from wakemap.model.settings import posterior as settings

_QUANTUM = 2.0**-16
"""Rows are rounded to this, so sums of their products are exact, and the same in any order."""


class Sums(NamedTuple):
    """The normal equations in each of s squares, for rows of k outputs and e further columns."""

    gram: Floats  # (s, 45): w phi phi^T, as `splines.PAIRS`
    moments: Floats  # (s, 9, k): w phi y^T
    squares: Floats  # (s, k + e + 1): w y^2, the same of the further columns, and the rows' number

    def add(self, square: Ints, rows: Floats, sign: Floats) -> None:
        """Adds or subtracts each row of sqrt(w) [phi, y, further columns], in its square."""
        order = square.argsort()
        square, rows = square[order], np.rint(rows[order] / _QUANTUM) * _QUANTUM
        signed, width = sign[order] * rows.T, 9 + self.moments.shape[2]
        starts = np.flatnonzero(np.diff(square, prepend=-1))
        spans = pairwise([*starts.tolist(), len(square)])
        products = [signed[:9, a:b].dot(rows[a:b, :width]) for a, b in spans]
        blocks, at = np.reshape(products, (-1, 9, width)), square[starts]
        self.gram[at] += blocks[:, *splines.PAIRS]
        self.moments[at] += blocks[:, :, 9:]
        squares = np.column_stack([signed[9:].T * rows[:, 9:], sign[order]])
        self.squares[at] += np.add.reduceat(squares, starts)

    def moved(self, old: Ints, new: Ints) -> "Sums":
        """From the `old` squares to the `new` ones, with zeros in any others."""
        _, source, target = np.intersect1d(old, new, assume_unique=True, return_indices=True)
        moved = Sums._make(np.zeros((len(new), *sums.shape[1:])) for sums in self)
        for before, after in zip(self, moved, strict=True):
            after[target] = before[source]
        return moved


def spacing_m(cells: Cells) -> float:
    """The finest of a ladder of knot spacings that the cells deserve and the budget allows."""
    seconds, xy = cells["seconds"].astype(float), cells["mean"][:, :2].astype(float)
    octaves = (seconds * np.log2(settings.KNOT_CELLS * cells["size_m"].astype(float))).sum()
    rung = round(2 * octaves / seconds.sum())
    while True:
        spacing = math.sqrt(2**rung)
        excess = len(splines.distinct(splines.square_of(xy, spacing))) / settings.MAX_SQUARES
        if excess <= 1:
            return spacing
        rung += max(1, int(math.log2(excess)))  # A rung doubles the area of a square.


def value_rows(cells: Cells, spacing: float) -> tuple[Ints, Floats]:
    """Each cell stands in as four rows, at either end of its two axes. Their squares, and
    sqrt(w) [phi, log speed, course, scatter along, scatter across] as (4 n, 14)."""
    mean, root, seconds = cells["mean"], cells["root"], cells["seconds"]
    axes = settings.SIGMA_POINT * np.moveaxis(root[:, :, :2], 2, 0)
    z = np.concatenate([mean + axes, mean - axes]).reshape(-1, 4)
    speed, course = stored.polar(mean[:, 2:])
    scatter = np.sqrt(stored.along_and_across(course, root[:, 2:, 2:])) / speed
    speed, course = stored.polar(z[:, 2:])
    phi = splines.basis(z[:, :2] / spacing % 1)
    rows = np.column_stack([phi, np.log(speed), course, np.tile(scatter.clip(max=2), 4).T])
    w = np.tile(seconds / (1 + seconds / settings.SATURATION_S) / 4, 4)
    return splines.square_of(z[:, :2], spacing), np.sqrt(w)[:, None] * rows


def slope_rows(cells: Cells, spacing: float) -> tuple[Ints, Floats]:
    """The slope of speed within tracks, which no vessel's own pace disturbs, observes the field's
    derivative along the course. The squares, and sqrt(w) [d phi, slope] as (n, 10)."""
    xy, (information, moment) = cells["mean"][:, :2], cells["runs"].T
    speed, course = stored.polar(cells["mean"][:, 2:])
    phi = splines.basis(xy / spacing % 1, course / spacing)
    root_w = speed / np.sqrt(1 / information + settings.SLOPE_FLOOR**2)
    rows = root_w[:, None] * np.column_stack([phi, moment / information / speed])
    return splines.square_of(xy, spacing), rows


class Equations:
    """The normal equations of some pieces. They depend on nothing but which pieces those are."""

    grid: splines.Grid

    def __init__(self) -> None:
        self._reset()

    def _reset(self) -> None:
        self._spacing, self._pieces = 0.0, Counter[bytes]()
        self._squares = self._occupied = np.zeros(0, np.int64)
        self.values = Sums(np.zeros((0, 45)), np.zeros((0, 9, 3)), np.zeros((0, 6)))
        self.slopes = Sums(np.zeros((0, 45)), np.zeros((0, 9, 1)), np.zeros((0, 2)))

    def update(self, pieces: Sequence[bytes], cells: Cells) -> None:
        """Absorbs the pieces that are new, and gives up those that are gone. `cells` are theirs."""
        wanted, spacing = Counter(pieces), spacing_m(cells)
        changed = dict(wanted.items() ^ self._pieces.items())
        if spacing != self._spacing or len(changed) > len(wanted):
            self._reset()
            changed = wanted
        self._spacing = 0.0  # An update that fails half way must not be built upon.
        if changed:
            more = [(piece, wanted[piece] - self._pieces[piece]) for piece in changed]
            new, gone = (stored.joined(piece * (sign * n) for piece, n in more) for sign in (1, -1))
            self._absorb(new, gone, spacing)
        self._spacing, self._pieces = spacing, wanted

    def _absorb(self, new: Cells, gone: Cells, spacing: float) -> None:
        cells = stored.widened(np.concatenate([new, gone]))
        sign, sloped = np.repeat([1.0, -1.0], [len(new), len(gone)]), cells["runs"][:, 0] > 0
        valued_at, values = value_rows(cells, spacing)
        sloped_at, slopes = slope_rows(cells[sloped], spacing)
        self._move(splines.distinct(np.concatenate([self._squares, valued_at, sloped_at])))
        self.values.add(self._squares.searchsorted(valued_at), values, np.tile(sign, 4))
        self.slopes.add(self._squares.searchsorted(sloped_at), slopes, sign[sloped])
        occupied = self._squares[self.values.squares[:, -1] + self.slopes.squares[:, -1] > 0]
        if not np.array_equal(occupied, self._occupied):
            self._occupied, self.grid = occupied, splines.Grid(occupied, spacing)
        self._move(self.grid.squares)

    def _move(self, squares: Ints) -> None:
        if not np.array_equal(squares, self._squares):
            self.values = self.values.moved(self._squares, squares)
            self.slopes, self._squares = self.slopes.moved(self._squares, squares), squares
