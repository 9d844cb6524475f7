"""Quadratic B-splines on a square grid that covers only one pattern's water.

A field is f(x) = sum_j beta_j B_j(x). Within one *square* of the grid only nine splines are not
zero. So every matrix here is a sum of symmetric 9 x 9 blocks, one for each square, and is banded.
A *band* is (knots, width): each column of the matrix from its diagonal down, as LAPACK wants it.
Only 13 of those in a column can differ from zero, so all else works on these *entries* alone.
"""

from functools import cache
from typing import Any

import numpy as np

from wakemap.area import Floats
from wakemap.model.learn.moments import Ints, starts

_ROW = 1 << 20  # A key is row * _ROW + column.
_EDGE = _ROW // 2 - 3
"""Squares beyond it fall together, so that their knots' keys stay within 40 bits."""
_NINE = (np.arange(3)[:, None] * _ROW + np.arange(3)).ravel()
PAIRS = np.tril_indices(9)
"""A block is kept as these 45 entries..."""
TWICE = np.where(PAIRS[0] == PAIRS[1], 1.0, 2.0)
"""...of which all but the diagonal stand for two."""
_ENTRY = np.zeros((9, 9), int)
_ENTRY[PAIRS] = _ENTRY.T[PAIRS] = range(45)
_SEARCH_AT_ONCE = 1 << 18  # Pairs of a point and a square: 2 MB an array.


def square_of(xy: Floats, spacing_m: float) -> Ints:
    """The key of the square that holds each of (n, 2) points. It is its first knot's too."""
    column, row = (np.floor(np.divide(xy[:, k], spacing_m, dtype=float)) for k in (0, 1))
    column, row = column.clip(-_EDGE, _EDGE), row.clip(-_EDGE, _EDGE)
    return (row * _ROW + column + _ROW // 2 * (_ROW + 1)).astype(np.int64)


def distinct(keys: Ints) -> Ints:
    """As `np.unique`, whose hash table is five times slower on so few."""
    keys = np.sort(keys, axis=None)
    return keys[starts(keys)]


def basis(within: Floats, along: Floats | None = None) -> Floats:
    """(n, 9): the splines at (n, 2) places in their squares, from 0 to 1, or their derivatives in
    the directions `along`."""
    t = np.ascontiguousarray(within.T)
    u = 1 - t
    east, north = np.array([u * u / 2, 0.5 + t * u, t * t / 2]).swapaxes(0, 1)
    if along is None:
        return (north[:, None] * east).reshape(9, -1).T
    d_east, d_north = np.array([-u, u - t, t]).swapaxes(0, 1) * along.T[:, None]
    return (north[:, None] * d_east + d_north[:, None] * east).reshape(9, -1).T


def unpacked(blocks: Floats) -> Floats:
    """(n, 45) to (n, 9, 9)."""
    return blocks.take(_ENTRY, axis=1)


@cache
def _lapack() -> Any:
    from scipy.linalg import lapack  # A craft that nobody asks never pays for it.

    return lapack


@cache
def _matern(spacing_m: float, range_m: float) -> Floats:
    """(45,): one square's share of the precision of a Matern field of unit roughness.

    That is the energy of (kappa^2 - Laplacian) f, with kappa = 1 / range (Lindgren, Rue and
    Lindstrom 2011), in differences of the splines' weights.
    """
    steps = [np.diff(np.eye(3), order, axis=0) for order in range(3)]
    # The squared differences of each order, shared among the squares that hold them.
    f, d1, d2 = (step.T @ step / len(step) for step in steps)
    kappa2 = (spacing_m / range_m) ** 2
    bending = np.kron(d2, f) + 2 * np.kron(d1, d1) + np.kron(f, d2)
    stretching = np.kron(d1, f) + np.kron(f, d1)
    return (kappa2**2 * np.kron(f, f) + 2 * kappa2 * stretching + bending)[PAIRS] / spacing_m**2


class Grid:
    """The knots of some squares, numbered so that the band is narrow."""

    def __init__(self, occupied: Ints, spacing_m: float, range_m: float) -> None:
        self.spacing_m = spacing_m
        keys = distinct(occupied[:, None] + _NINE)
        wanted = keys[:, None] + _NINE
        nine = keys.searchsorted(wanted).clip(max=len(keys) - 1)
        whole = (keys[nine] == wanted).all(axis=1)
        self.squares, nine = keys[whole], nine[whole]
        """Those that have all their knots, which closes small holes."""
        by_columns = (keys % _ROW * _ROW + keys // _ROW).argsort().argsort()[nine]
        self.knots = min(nine, by_columns, key=lambda at: (at[:, 8] - at[:, 0]).max())
        """(squares, 9)"""
        self.size = len(keys)
        first, second = self.knots[:, PAIRS[0]], self.knots[:, PAIRS[1]]
        self._width = int((self.knots[:, 8] - self.knots[:, 0]).max()) + 1
        in_band = np.minimum(first, second) * self._width + np.abs(first - second)
        used = np.zeros(self.size * self._width, bool)
        used[in_band] = True
        self._in_band, self._entry = used.nonzero()[0], (used.cumsum() - 1)[in_band.ravel()]
        self._first, below = np.divmod(self._in_band, self._width)
        self._second, self._twice = self._first + below, np.where(below > 0, 2.0, 1.0)
        self._centres = np.column_stack(np.divmod(self.squares, _ROW)[::-1]) - _ROW // 2 + 0.5
        hashed = np.empty(self.size, np.uint32)
        hashed[self.knots] = self.squares[:, None] + _NINE
        self.probe = np.where((hashed * 0x9E3779B1 + 0x85EBCA6B) * hashed >> 31, 1.0, -1.0)
        """Signs that look random, but depend only on each knot's place."""
        self.prior = self.entries(np.tile(_matern(spacing_m, range_m), len(self.squares)))
        self.prior_probe = self.times(self.prior, self.probe)

    def total(self, values: Floats) -> Floats:
        """(squares, 9, k) to (k, size): the sum at each knot."""
        at = self.knots.ravel()
        return np.array([np.bincount(at, v.ravel()) for v in values.transpose(2, 0, 1)])

    def entries(self, blocks: Floats) -> Floats:
        """The sum of (squares, 45) blocks."""
        return np.bincount(self._entry, blocks.ravel()).astype(float, copy=False)

    def band(self, entries: Floats) -> Floats:
        band = np.zeros(self.size * self._width)
        band[self._in_band] = entries
        return band.reshape(self.size, -1)

    def times(self, entries: Floats, vector: Floats) -> Floats:
        """M v"""
        first, second, halved = self._first, self._second, entries * self._twice / 2
        below = np.bincount(second, halved * vector.take(first)).astype(float, copy=False)
        return below + np.bincount(first, halved * vector.take(second))

    def pairs(self, vectors: Floats) -> Floats:
        """The sum of v^T M v over (k, size) vectors is this times the entries of M."""
        each = [v.take(self._first) * v.take(self._second) for v in vectors]
        return sum(each[1:], each[0]) * self._twice

    def locate(self, keys: Ints, place: Floats) -> tuple[Ints, Floats]:
        """The squares of (n, 2) places in units of the spacing, and their centres. For one beyond
        the grid, that is the nearest square. `keys` are as `square_of` gives them."""
        square = self.squares[:-1].searchsorted(keys)
        (beyond,) = (self.squares.take(square) != keys).nonzero()
        step = _SEARCH_AT_ONCE // len(self.squares) + 1
        for first in range(0, len(beyond), step):
            some = beyond[first : first + step]
            east, north = (place[some, k, None] - self._centres[:, k] for k in (0, 1))
            square[some] = (east * east + north * north).argmin(axis=1)
        return square, self._centres.take(square, axis=0)


class Cholesky:
    """A = L L^T, for the band of A, which it overwrites."""

    def __init__(self, band: Floats) -> None:
        band[:, 0] *= 1 + 1e-10  # However sure the data, rounding cannot make it indefinite.
        self._band, failed = _lapack().dpbtrf(band.T, lower=True, overwrite_ab=True)
        if failed:
            raise np.linalg.LinAlgError("a pattern's precision is not positive definite")
        self._blocks: Floats | None = None

    def solve(self, b: Floats) -> Floats:
        """A^-1 b for each row of b (k, size)."""
        return _lapack().dpbtrs(self._band, b.T, lower=True)[0].T

    def variances(self, knots: Ints, square: Ints, phi: Floats) -> Floats:
        """phi^T A^-1 phi for each row of `phi` (n, 9), which has the splines of its `square`."""
        width, size = self._band.shape
        if len(phi) < width:  # |L^-1 phi|^2, which is 0 up to the first knot.
            start = int((own := knots.take(square, axis=0)).min(initial=size - 1))
            columns = np.zeros((len(phi), size - start))
            columns[np.arange(len(phi))[:, None], own - start] = phi
            solved, _ = _lapack().dtbtrs(self._band[:, start:], columns.T, "L", overwrite_b=True)
            return np.einsum("kn,kn->n", solved, solved)
        if self._blocks is None:
            first, second = knots[:, PAIRS[0]], knots[:, PAIRS[1]]
            blocks = self._inverse()[np.minimum(first, second), np.abs(first - second)]
            self._blocks = (blocks * TWICE).T.copy()
        found, start, phi = np.zeros(len(phi)), 0, phi.T.copy()
        for count, last in enumerate(phi, 1):  # The rows of the lower triangle.
            row = self._blocks[start : (start := start + count)].take(square, axis=1)
            found += last * np.einsum("kn,kn->n", row, phi[:count])
        return found

    def _inverse(self) -> Floats:
        """The band of S = A^-1, by blocks from the last to the first (Takahashi's recursion):

        G = L_21 L_11^-1,    S_21 = -S_22 G,    S_11 = (L_11 L_11^T)^-1 - G^T S_21
        """
        width, size = self._band.shape
        inverse, later = np.empty((size, width)), np.zeros((0, 0))
        for first in reversed(range(0, size, width)):
            own = self._band.T[first : first + width]
            count, lower = len(own), np.zeros((2 * width, len(own)))
            in_band = np.arange(count)[:, None] + np.arange(width), np.arange(count)[:, None]
            lower[in_band] = own
            root, _ = _lapack().dtrtri(lower[:count], lower=True)
            gain = lower[count : count + len(later)] @ root
            lower[count : count + len(later)] = below = -later @ gain
            lower[:count] = later = root.T @ root - gain.T @ below
            inverse[first : first + width] = lower[in_band]
        return inverse
