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
    return np.stack([x, y, x * x, x * y, y * y], axis=-1)


_TERMS = _terms(*(np.indices((_NODES, _NODES)).reshape(2, -1) + 0.5) / _NODES - 0.5)
_PRODUCTS = np.einsum("ni,nj->nij", _TERMS, _TERMS).reshape(len(_TERMS), -1)


class Cores:
    """A core is kept to a box: the part of its square that its rows reach. Places are in units of
    that, from its middle. It is fitted when a point first falls into it."""

    def __init__(self, near: Near) -> None:
        mean, root, size_m = (near.cells[name].astype(float) for name in ("mean", "root", "size_m"))
        mean, cov = mean.T[:2], root[:, :2, :2] @ root[:, :2, :2].transpose(0, 2, 1)
        (xx, xy), (_, yy) = cov.T
        least = (xx + yy - np.hypot(xx - yy, 2 * xy)) / 2
        cov += np.eye(2) * (settings.BLUR_M**2 / (1 + least / settings.BLUR_M**2))[:, None, None]
        reach_m = settings.CORE_REACH * np.sqrt(cov.T[[0, 1], [0, 1]])
        corner = mean - (mean - ORIGIN_M) % size_m
        low, high = np.maximum(corner, mean - reach_m), np.minimum(corner + size_m, mean + reach_m)
        # A sketch holds a whole piece, whose rows reach beyond its square.
        low, high = np.where(size_m == SKETCH_M, (mean - reach_m, mean + reach_m), (low, high))
        self._near, self._box, self._sides_m = near, np.vstack([low, high]), high - low
        self._mean = (mean - low) / self._sides_m - 0.5
        self._cov = cov / (self._sides_m * self._sides_m[:, None]).T
        busy = near.cells["passes"] / (near.cells["passes"] + settings.CORE_PASSES)
        self._share = busy * (1 - settings.BROAD_TAIL * near.broad)
        self._fits = np.full((len(near.cells), 7), np.nan)
        """The factors of the terms, their greatest sum, and the density there."""

    def density(self, tile: Tile, xy: Floats, watched_s: Floats | None) -> Floats:
        """Vessels a square metre, at each of a tile's points. It is 0 where nobody has watched."""
        near, cells = self._near, tile.cells
        (x, y), (x0, y0, x1, y1) = xy[tile.points].T[:, :, None], self._box[:, cells]
        inside = ((x >= x0) & (x < x1) & (y >= y0) & (y < y1)).nonzero()
        own = cells[inside[1]]
        if len(new := np.unique(own[np.isnan(self._fits[own, 0])])):
            self._fits[new] = self._fitted(new)
        place = (xy[tile.points[inside[0]]].T - self._box[:2, own]) / self._sides_m[:, own] - 0.5
        fits, terms = self._fits[own], _terms(*place)
        core = fits[:, 6] * np.exp(((terms * fits[:, :5]).sum(axis=1) - fits[:, 5]).clip(-50, 1))
        vessels = self._share[own] * near.cells["seconds"][own] * near.rates[own]
        each = tile.density * (1 - self._share[cells])
        each[inside] += core * vessels / self._sides_m[:, own].prod(axis=0)
        if watched_s is None:
            return each.sum(axis=1)
        point_s, cell_s = watched_s[tile.points], near.watched_s[cells]
        scale = (cell_s / point_s.clip(1e-9)[:, None]).clip(1 / _MOST_SCALE, _MOST_SCALE)
        return np.where(point_s > 0, (each * np.where(cell_s > 0, scale, 1)).sum(axis=1), 0)

    def _fitted(self, at: Ints) -> Floats:
        """From the Gaussian with the same moments, by damped steps."""
        mean = self._mean[:, at].clip(-0.35, 0.35)
        cov = self._cov[at] + np.eye(2) * (settings.CORE_BLUR / _NODES) ** 2
        wanted, form = _terms(*mean), np.linalg.inv(cov)
        wanted[:, 2:] += cov[:, [0, 0, 1], [0, 1, 1]]
        linear, square = np.einsum("cij,jc->ci", form, mean), form[:, [0, 0, 1], [0, 1, 1]]
        factors = gaussian = np.hstack([linear, square * (-0.5, -1, -0.5)])
        for _ in range(_STEPS):
            weights = _weights(factors)[0]
            found = weights @ _TERMS
            spread = (weights @ _PRODUCTS).reshape(-1, 5, 5) - found[:, :, None] * found[:, None]
            miss = wanted - found - _RIDGE * (factors - gaussian)
            step = np.linalg.solve(spread + _RIDGE * np.eye(5), miss[:, :, None])[:, :, 0]
            factors = factors + step / (1 + np.sqrt(np.abs((step * miss).sum(axis=1))))[:, None]
        weights, top = _weights(factors)
        return np.column_stack([factors, top, weights.max(axis=1) * _NODES**2])


def _weights(factors: Floats) -> tuple[Floats, Floats]:
    """Each node's share of each core, and the greatest exponents."""
    top = (exponents := factors @ _TERMS.T).max(axis=1, keepdims=True)
    weights = np.exp((exponents - top).clip(-50))
    return weights / weights.sum(axis=1, keepdims=True), top
