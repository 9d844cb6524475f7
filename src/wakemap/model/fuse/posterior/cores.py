"""Where most of a busy cell's traffic lies.

A footprint has long tails, so that a vessel beside a lane is still offered that lane. As a density
it would make lanes too wide, and smear them past their ends. So a cell's density is its footprint
only while its tracks are few, and in part in a broad field. The rest is its *core*: the density of
greatest entropy (Jaynes 1957) that lies within its square and has its mean and covariance,

    exp(a + b x + c y + d x^2 + e x y + f y^2)

A straight lane of Gaussian profile has that form in every square, however they cut it.

A cell's rows crowd where it was watched most, and so do its moments. So at each point, its density
is scaled by the cell's watched time over the point's.
"""

import numpy as np

from wakemap.area import Floats
from wakemap.model.fuse import cells as stored
from wakemap.model.fuse.cells import Cells
from wakemap.model.fuse.posterior import splines
from wakemap.model.fuse.posterior.footprints import Near, Tile
from wakemap.model.learn.moments import ORIGIN_M, Ints
from wakemap.model.settings import posterior as settings
from wakemap.model.settings.publish import SKETCH_M

_MOST_SCALE = 2  # At the rim of the watched water, a tail is divided by next to nothing.
_NODES, _STEPS = 16, 5
"""The points along each side at which a core is summed, and the steps of Newton's method."""
_RIDGE = 3e-5
"""Holds a core near its Gaussian. Rows at two opposite edges would else give it spikes there."""


def _terms(x: Floats, y: Floats) -> Floats:
    return np.array([x, y, x * x, x * y, y * y]).T.copy()


_TERMS = _terms(*(np.indices((_NODES, _NODES)).reshape(2, -1) + 0.5) / _NODES - 0.5)
_POWERS = [(i, j) for i in range(5) for j in range(5 - i)]
_MONOMIALS = np.transpose([_TERMS[:, 0] ** i * _TERMS[:, 1] ** j for i, j in _POWERS]).copy()
_OF_TERMS = (1, 0), (0, 1), (2, 0), (1, 1), (0, 2)
_SINGLES = np.array([_POWERS.index(term) for term in _OF_TERMS])
_PRODUCTS = np.array([[_POWERS.index((i + k, j + m)) for k, m in _OF_TERMS] for i, j in _OF_TERMS])
_BY_TERM, _RIDGES = _TERMS.T.copy(), _RIDGE * np.eye(5)
_CORES_AT_ONCE = 128


class Cores:
    """Of some cells. A core is kept to a box: the part of its square that its rows reach. Places
    are in units of that, from its middle. It is fitted when a point first falls into it.

    A fit depends on its own cell alone, to the last bit. So it serves for as long as that cell is
    on the map, and no answer depends on an earlier one.
    """

    def __init__(self, cells: Cells, earlier: "Cores | None" = None) -> None:
        self._cells, self._fits = cells, np.full((len(cells), 7), np.nan)
        """The factors of the terms, their greatest sum, and the density there."""
        mean, (xx, _, yy) = _moments(cells)
        size_m, reach_m = cells["size_m"].astype(float), settings.CORE_REACH * np.sqrt([xx, yy])
        corner = mean - (mean - ORIGIN_M) % size_m
        low, high = np.maximum(corner, mean - reach_m), np.minimum(corner + size_m, mean + reach_m)
        # A sketch holds a whole piece, whose rows reach beyond its square.
        ends = np.where(size_m == SKETCH_M, (mean - reach_m, mean + reach_m), (low, high))
        self._box = ends.reshape(4, -1)
        if earlier and len(at := np.flatnonzero(~np.isnan(earlier._fits[:, 0]))):
            was, now = stored.paired(earlier._cells.take(at), cells)
            self._fits[now] = earlier._fits.take(at[was], axis=0)

    def around(self, xy: Floats, cells: Ints) -> tuple[Ints, Ints]:
        """The pairs of one of (n, 2) points and one of these cells whose box has it."""
        box, (x, y) = self._box.take(cells, axis=1), xy.T.copy()
        meet = (box[0] <= x.max()) & (box[2] > x.min()) & (box[1] <= y.max()) & (box[3] > y.min())
        (some,) = meet.nonzero()
        x0, y0, x1, y1 = box.take(some, axis=1)[:, :, None]
        column, row = ((x >= x0) & (x < x1) & (y >= y0) & (y < y1)).nonzero()
        return row, some.take(column)

    def at(self, xy: Floats, cells: Ints) -> Floats:
        """For such pairs: the share of the cell's core that is in a square metre there."""
        fits = self._fits.take(cells, axis=0)
        if np.isnan(fits).any():  # Any column, since a row may have been copied as it was written.
            new = splines.distinct(cells[np.isnan(fits).any(axis=1)])
            for some in (
                new[at : at + _CORES_AT_ONCE] for at in range(0, len(new), _CORES_AT_ONCE)
            ):
                self._fits[some] = _fitted(self._cells.take(some), self._box.take(some, axis=1))
            fits = self._fits.take(cells, axis=0)
        box = self._box.take(cells, axis=1)
        sides_m = box[2:] - box[:2]
        exponent = (_terms(*(xy.T - box[:2]) / sides_m - 0.5) * fits[:, :5]).sum(axis=1) - fits[
            :, 5
        ]
        return fits[:, 6] * np.exp(exponent.clip(-50, 1)) / (sides_m[0] * sides_m[1])


class Density:
    """Vessels a square metre at some points, tile by tile. It is 0 where nobody has watched."""

    def __init__(
        self, cores: Cores, at: Ints, near: Near, xy: Floats, watched_s: Floats | None
    ) -> None:
        """The `near` cells are those `at` some places among the `cores`."""
        self._cores, self._at, self._near, self._xy = cores, at, near, xy
        busy = near.cells["passes"] / (near.cells["passes"] + settings.CORE_PASSES)
        self._share = busy * (1 - settings.BROAD_TAIL * near.broad)
        self._watched = np.ones(len(xy), bool) if watched_s is None else watched_s > 0
        self._point_s = np.ones(len(xy)) if watched_s is None else np.maximum(watched_s, 1e-9)
        self._cell_s = near.watched_s * (watched_s is not None)
        self._tails, self._inside = np.zeros(len(xy)), [(at[:0], at[:0])]

    def add(self, tile: Tile) -> None:
        left, cell_s = 1 - self._share.take(tile.cells), self._cell_s.take(tile.cells)
        tails = 0 if cell_s.all() else tile.density @ (left * (cell_s <= 0))
        if cell_s.any():
            scaled = _scale(cell_s, self._point_s.take(tile.points)[:, None])
            scaled *= tile.density
            tails += scaled @ (left * (cell_s > 0))
        self._tails[tile.points] = tails
        row, column = self._cores.around(self._xy[tile.points], self._at.take(tile.cells))
        self._inside.append((tile.points.take(row), tile.cells.take(column)))

    def total(self) -> Floats:
        (point, cell), near = map(np.concatenate, zip(*self._inside, strict=True)), self._near
        each = self._cores.at(self._xy.take(point, axis=0), self._at.take(cell))
        each *= self._share[cell] * near.cells["seconds"][cell] * near.rates[cell]
        cell_s = self._cell_s[cell]
        each *= np.where(cell_s > 0, _scale(cell_s, self._point_s[point]), 1)
        return (self._tails + np.bincount(point, each, len(self._xy))) * self._watched


def _scale(cell_s: Floats, point_s: Floats) -> Floats:
    scale = cell_s * (1 / point_s)
    return scale.clip(1 / _MOST_SCALE, _MOST_SCALE, out=scale)


def _moments(cells: Cells) -> tuple[Floats, Floats]:
    """(2, c) the mean of each one's places, and (3, c) their covariance, which is never thin."""
    a, b, c = cells["root"][:, (0, 1, 1), (0, 0, 1)].T.astype(float, "C")
    xx, xy, yy = a * a, a * b, b * b + c * c
    least = (xx + yy - np.sqrt((xx - yy) ** 2 + 4 * xy * xy)) / 2
    blur = settings.BLUR_M**2 / (1 + least / settings.BLUR_M**2)
    return cells["mean"].T[:2].astype(float, "C"), np.array([xx + blur, xy, yy + blur])


def _fitted(cells: Cells, box: Floats) -> Floats:
    """From the Gaussian with the same moments, by damped steps. Each core has matrix products of
    its own, since those of several round a row differently by its place."""
    (mean, cov), sides_m = _moments(cells), box[2:] - box[:2]
    x, y = ((mean - box[:2]) / sides_m - 0.5).clip(-0.35, 0.35)
    cov = cov / (sides_m[[0, 0, 1]] * sides_m[[0, 1, 1]])
    cov[::2] += (settings.CORE_BLUR / _NODES) ** 2
    wanted, (xx, xy, yy) = _terms(x, y), cov / (cov[0] * cov[2] - cov[1] * cov[1])
    wanted[:, 2:] += cov.T
    factors = gaussian = np.array([yy * x - xy * y, xx * y - xy * x, -yy / 2, xy, -xx / 2]).T.copy()
    for _ in range(_STEPS):
        sums = (_weights(factors)[0] @ _MONOMIALS)[:, 0]
        sums /= sums[:, :1].copy()
        found = sums.take(_SINGLES, axis=1)
        spread = sums.take(_PRODUCTS, axis=1) - found[:, :, None] * found[:, None]
        miss = wanted - found - _RIDGE * (factors - gaussian)
        step = np.linalg.solve(spread + _RIDGES, miss[:, :, None])[:, :, 0]
        factors = factors + step / (1 + np.sqrt(np.abs((step * miss).sum(axis=1, keepdims=True))))
    weights, top = _weights(factors)
    return np.concatenate([factors, top[:, 0], _NODES**2 / weights.sum(axis=2)], axis=1)


def _weights(factors: Floats) -> tuple[Floats, Floats]:
    """(c, 1, nodes) each node's density over the greatest, and (c, 1, 1) the greatest exponents."""
    exponents = factors[:, None] @ _BY_TERM
    exponents -= (top := exponents.max(axis=2, keepdims=True))
    return np.exp(np.maximum(exponents, -50, out=exponents), out=exponents), top
