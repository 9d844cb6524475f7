"""Quadratic B-splines on a square grid that covers only one pattern's water.

A field is f(x) = sum_j beta_j B_j(x). Within one *square* of the grid only nine splines are not
zero. So every matrix here is given as a 9 x 9 block for each square, and their sum is banded.
"""

from functools import cache

import numpy as np

from wakemap.area import Floats
from wakemap.model.learn.moments import Ints

_ROW = 1 << 16
_NINE = (np.arange(3)[:, None] * _ROW + np.arange(3)).ravel()
_PAIRS = np.tril_indices(9)
_SEARCH_AT_ONCE = 1 << 18


def square_of(xy: Floats, spacing_m: float) -> Ints:
    """The key of the square that holds each of (n, 2) points. It is its first knot's too."""
    column, row = np.floor(xy / spacing_m).astype(np.int64).T + _ROW // 2
    return row * _ROW + column


def distinct(keys: Ints) -> Ints:
    """As `np.unique`, whose hash table is five times slower on so few."""
    keys = np.sort(keys, axis=None)
    return keys[np.append(True, keys[1:] != keys[:-1])]


def basis(within: Floats, along: Floats | None = None) -> Floats:
    """(n, 9): the splines at (n, 2) places in their squares, from 0 to 1, or their derivatives in
    the directions `along`."""
    t = np.ascontiguousarray(within.T)
    east, north = np.stack([(1 - t) * (1 - t) / 2, 0.5 + t * (1 - t), t * t / 2], axis=1)
    if along is None:
        return (north[:, None] * east).reshape(9, -1).T
    d_east, d_north = np.stack([t - 1, 1 - 2 * t, t], axis=1) * along.T[:, None]
    return (north[:, None] * d_east + d_north[:, None] * east).reshape(9, -1).T


@cache
def matern(spacing_m: float, range_m: float) -> Floats:
    """(9, 9): one square's share of the precision of a Matern field of unit roughness.

    That is the energy of (kappa^2 - Laplacian) f, with kappa = 1 / range (Lindgren, Rue and
    Lindstrom 2011), in differences of the splines' weights.
    """
    steps = [np.diff(np.eye(3), order, axis=0) for order in range(3)]
    # The squared differences of each order, shared among the squares that hold them.
    f, d1, d2 = (step.T @ step / len(step) for step in steps)
    kappa2 = (spacing_m / range_m) ** 2
    bending = np.kron(d2, f) + 2 * np.kron(d1, d1) + np.kron(f, d2)
    stretching = np.kron(d1, f) + np.kron(f, d1)
    return (kappa2**2 * np.kron(f, f) + 2 * kappa2 * stretching + bending) / spacing_m**2


class Grid:
    """The knots of some squares, numbered so that the band is narrow."""

    def __init__(self, occupied: Ints, spacing_m: float) -> None:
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
        first, second = self.knots[:, _PAIRS[0]], self.knots[:, _PAIRS[1]]
        self._width = int((self.knots[:, 8] - self.knots[:, 0]).max()) + 1
        self._in_band = (np.minimum(first, second) * self._width + np.abs(first - second)).ravel()
        self._centres = np.column_stack(np.divmod(self.squares, _ROW)[::-1]) - _ROW // 2 + 0.5
        hashed = np.empty(self.size, np.uint32)
        hashed[self.knots] = self.squares[:, None] + _NINE
        self.probe = np.where((hashed * 0x9E3779B1 + 0x85EBCA6B) * hashed >> 31, 1.0, -1.0)
        """Signs that look random, but depend only on each knot's place."""

    def total(self, values: Floats) -> Floats:
        """(squares, 9, k) to (size, k): the sum at each knot."""
        at = self.knots.ravel()
        return np.column_stack([np.bincount(at, v.ravel()) for v in np.moveaxis(values, 2, 0)])

    def factor(self, blocks: Floats) -> "Cholesky":
        """Of the sum of (squares, 9, 9) blocks."""
        band = np.bincount(self._in_band, blocks[:, *_PAIRS].ravel(), self.size * self._width)
        return Cholesky(band.astype(float, copy=False).reshape(self.size, -1).T)

    def locate(self, xy: Floats) -> tuple[Ints, Floats, Floats]:
        """Each point's square and nine splines. One beyond the grid is moved to the nearest square,
        and the last array has how far, in metres."""
        keys, place = square_of(xy, self.spacing_m), xy / self.spacing_m
        square = self.squares.searchsorted(keys).clip(max=len(self.squares) - 1)
        beyond = np.flatnonzero(self.squares[square] != keys)
        step = _SEARCH_AT_ONCE // len(self.squares) + 1
        for first in range(0, len(beyond), step):
            some = beyond[first : first + step]
            east, north = (place[some, k, None] - self._centres[:, k] for k in (0, 1))
            square[some] = (east * east + north * north).argmin(axis=1)
        place = place - self._centres[square] + 0.5
        within = place.clip(0, 1)
        return square, basis(within), np.hypot(*(place - within).T) * self.spacing_m


class Cholesky:
    """A = L L^T, for a symmetric banded A in LAPACK's lower form."""

    def __init__(self, band: Floats) -> None:
        from scipy import linalg  # Tens of megabytes, which a craft that nobody asks never needs.

        self._linalg = linalg
        self._band = linalg.cholesky_banded(band, True, lower=True, check_finite=False)

    def solve(self, b: Floats) -> Floats:
        return self._linalg.cho_solve_banded((self._band, True), b, check_finite=False)

    def variances(self, knots: Ints, square: Ints, phi: Floats) -> Floats:
        """phi^T A^-1 phi for each row of `phi` (n, 9), which has the splines of its `square`."""
        width, size = self._band.shape
        if len(phi) < width:  # |L^-1 phi|^2
            columns = np.zeros((len(phi), size))
            np.put_along_axis(columns, knots[square], phi, axis=1)
            solved, _ = self._linalg.lapack.dtbtrs(self._band, columns.T, "L")
            return (solved * solved).sum(axis=0)
        blocks = self._inverse_in_band()[knots[:, _PAIRS[0]], knots[:, _PAIRS[1]]]
        blocks = (blocks * np.where(_PAIRS[0] == _PAIRS[1], 1, 2)).T.copy()
        total = np.zeros(len(phi))
        for entries, i, j in zip(blocks, *_PAIRS, strict=True):
            total += entries[square] * phi[:, i] * phi[:, j]
        return total

    def _inverse_in_band(self) -> Floats:
        """S = A^-1, right only within the band. By blocks, from the last (Takahashi's recursion):

        G = L_21 L_11^-1,    S_21 = -S_22 G,    S_11 = (L_11 L_11^T)^-1 - G^T S_21
        """
        width, size = self._band.shape
        lower, inverse = np.zeros((size + width, size)), np.zeros((size, size))
        columns = np.arange(size)
        lower[columns + np.arange(width)[:, None], columns] = self._band
        for first in reversed(range(0, size, width)):
            one, two = (slice(at, min(at + width, size)) for at in (first, first + width))
            root, _ = self._linalg.lapack.dtrtri(lower[one, one], lower=True)
            gain = lower[two, one] @ root
            inverse[two, one] = -inverse[two, two] @ gain
            inverse[one, two] = inverse[two, one].T
            inverse[one, one] = root.T @ root - gain.T @ inverse[two, one]
        return inverse
