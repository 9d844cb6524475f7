"""Velocities as mixtures of Gaussians, straight from the cells around a point.

This serves where no smooth field does: for traffic in no pattern, and in untidy water, where
vessels berth, turn and differ widely in speed.
"""

from collections.abc import Iterable
from typing import NamedTuple

import numpy as np

from wakemap.area import Floats
from wakemap.model.fuse import cells as stored
from wakemap.model.fuse.cells import Cells
from wakemap.model.fuse.pieces import NO_PATTERN
from wakemap.model.fuse.posterior import footprints
from wakemap.model.learn.moments import Ints, starts
from wakemap.model.settings import posterior as settings

_BEARINGS = 2 * settings.SECTORS
_LEFT = np.array([[0, 1], [-1, 0]])
_ISOTROPIC = np.array([1, 0, 1])


class Gaussians(NamedTuple):
    point: Ints  # (n,)
    pattern: Ints  # (n,)
    weight: Floats  # (n,), a share of the point's traffic
    mean: Floats  # (n, 2)
    cov: Floats  # (n, 3): xx, xy, yy

    def take(self, at: np.ndarray) -> "Gaussians":
        at = np.flatnonzero(at) if at.dtype == bool else at
        return Gaussians._make(column.take(at, axis=0) for column in self)

    def no_faster(self, top_m_s: Floats) -> "Gaussians":
        """Than the top speed of each point."""
        slower = np.minimum(top_m_s[self.point] / stored.polar(self.mean)[0], 1)
        return self._replace(mean=self.mean * slower[:, None])

    def times(self, factor: Floats | float) -> "Gaussians":
        return self._replace(weight=self.weight * factor)


_NONE = Gaussians(
    np.zeros(0, int), np.zeros(0, int), np.zeros(0), np.zeros((0, 2)), np.zeros((0, 3))
)


def joined(several: Iterable[Gaussians]) -> Gaussians:
    return Gaussians._make(map(np.concatenate, zip(_NONE, *several, strict=True)))


def totals(owners: Ints, values: Floats, count: int) -> Floats:
    return np.bincount(owners, values, count).astype(float, copy=False)


def outer(vectors: Floats) -> Floats:
    """v v^T as xx, xy, yy."""
    x, y = vectors.T
    return np.array([x * x, x * y, y * y]).T.copy()


def oriented(mean: Floats, along: Floats | float, across: Floats | float) -> Floats:
    """The covariance with these variances along and across each mean, relative to speed^2."""
    x, y = mean.T
    xx, yy = x * x, y * y
    each = along * xx + across * yy, (along - across) * (x * y), along * yy + across * xx
    return np.array(each).T.copy()


def merged(parts: Gaussians, keys: Ints) -> Gaussians:
    """One Gaussian with the moments of each run of equal keys."""
    first = starts(keys)
    moments = np.column_stack([parts.mean, parts.cov + outer(parts.mean)]) * parts.weight[:, None]
    weight = np.add.reduceat(parts.weight, first)
    mean, second = np.split(np.add.reduceat(moments, first) / weight[:, None], [2], axis=1)
    return Gaussians(parts.point[first], parts.pattern[first], weight, mean, second - outer(mean))


def about_heaviest(parts: Gaussians) -> Gaussians:
    """At each point, one Gaussian that has the heaviest one's velocity, and the spread of all about
    that. The mean of traffic that goes both ways would be no vessel's."""
    parts = parts.take(np.lexsort((-parts.weight, parts.point)))
    whole, mean = merged(parts, parts.point), parts.mean[starts(parts.point)]
    return whole._replace(mean=mean, cov=whole.cov + outer(whole.mean - mean))


def bearing(velocity: Floats, sectors: int) -> Ints:
    """The sector of each course. No edge lies on a course that rounded velocities often have."""
    turns = np.arctan2(velocity[:, 1], velocity[:, 0], dtype=float) / (2 * np.pi)
    return np.floor(turns * sectors + 0.45).astype(np.int64) % sectors


def pools(xy: Floats, near: footprints.Near) -> Gaussians:
    """At each point, a Gaussian for each pattern and sector of course."""
    kind = near.labels * settings.SECTORS + bearing(near.cells["mean"][:, 2:], settings.SECTORS)
    order, found = kind.argsort(kind="stable"), []
    near, kind = near.take(order), kind[order]
    for tile in footprints.tiles(xy, near):
        total = tile.density.sum(axis=1)
        row, column = np.nonzero(tile.density > settings.LEAST_PAIR * total[:, None])
        point, cell = tile.points[row], tile.cells[column]
        share = tile.density[row, column] / total[row]
        mean, cov = _conditional(xy[point], stored.widened(near.cells.take(cell)))
        each = Gaussians(point, near.labels[cell], share, mean, cov)
        found.append(merged(each, (row << 32) + kind[cell]))
    return joined(found)


def _conditional(xy: Floats, cells: Cells) -> tuple[Floats, Floats]:
    """Each cell's Gaussian over place and velocity, given the place.

    With z the offset in standard deviations, that is N(mean + G z, S S^T) for the factor's lower
    rows [G, S]. The slopes G are trusted less the farther they are carried, and a cell of few
    vessels says less about the next one.
    """
    root, (east, north) = cells["root"], (xy - cells["mean"][:, :2]).T
    first, second = footprints.standardised(east, north, root)
    q = (first * first + second * second)[:, None]
    g1, g2, s1, s2 = np.moveaxis(root[:, 2:], 2, 0)
    fade = 1 / (1 + settings.SLOPE_FADE * q)
    shift = (g1 * first[:, None] + g2 * second[:, None]) * fade
    mean, few = cells["mean"][:, 2:] + shift, 1 / (1 + cells["passes"])
    cov = outer(s1) + outer(s2) + (outer(g1) + outer(g2)) * settings.SLOPE_DOUBT * q * fade
    cov += oriented(mean, settings.FEW_ALONG**2 * few, settings.FEW_ACROSS**2 * few)
    return mean, cov + settings.FLOOR_M_S**2 * _ISOTROPIC


def heavy_tailed(pooled: Gaussians, passes: Floats) -> Gaussians:
    """Each Gaussian as a core and tails, on its own course and on the reverse.

    The more `passes` a point has seen, the less the next vessel can surprise. But a pattern
    that nothing runs against is one-way: the other may have closed.
    """
    surprise = (passes + 1) ** -settings.LEARNING
    oncoming = _oncoming(pooled)
    back = pooled._replace(pattern=np.r_[pooled.pattern, NO_PATTERN][oncoming], mean=-pooled.mean)
    two_way = (oncoming >= 0) | (pooled.pattern == NO_PATTERN)
    odds = settings.REVERSED * surprise[pooled.point] * two_way
    both = joined([pooled.times(1 / (1 + odds)), back.times(odds / (1 + odds)).take(odds > 0)])
    speed, course = stored.polar(both.mean)
    across = (both.cov * outer(course)[:, ::-1]) @ (1, -2, 1) / (speed * speed)
    scale = surprise[both.point]
    scale /= 1 + scale * sum(tail.odds for tail in settings.TAILS)
    parts, left = [], np.ones(len(speed))
    for tail in settings.TAILS:
        cov = oriented(both.mean, tail.along**2, tail.across * across)
        cov += settings.FLOOR_M_S**2 * _ISOTROPIC
        part = both._replace(mean=tail.speed * both.mean, cov=cov).times(tail.odds * scale)
        worth = part.weight > settings.LEAST_PART
        parts.append(part.take(worth))
        left -= tail.odds * scale * worth
    # A Gaussian too light for tails keeps all its covariance.
    narrower = np.where(left < 1, settings.CORE, 1)[:, None]
    return joined([both._replace(cov=narrower * both.cov).times(left), *parts])


def _oncoming(pooled: Gaussians) -> Ints:
    """For each Gaussian, the heaviest at its point that runs about the opposite way, or -1."""
    order = pooled.weight.argsort(kind="stable")
    own = bearing(pooled.mean, _BEARINGS)
    around = (own[order, None] + (-1, 0, 1)) % _BEARINGS
    heaviest = np.full((pooled.point.max(initial=0) + 1, _BEARINGS), -1)
    np.maximum.at(heaviest, (pooled.point[order, None], around), np.arange(len(order))[:, None])
    found = heaviest[pooled.point, (own + _BEARINGS // 2) % _BEARINGS]
    return np.append(order, -1)[found]


def within(parts: Gaussians, top: Floats) -> tuple[Gaussians, Ints]:
    """Vessels sail at their top speed or below it, but a Gaussian spreads all ways. So one that
    reaches past its point's `top` becomes a faster and a slower one, of the same mean, which do
    not. Returns the new Gaussians, and the one that each came from."""
    speed, course = stored.polar(parts.mean)
    limit = np.maximum(top[parts.point], speed + settings.FLOOR_M_S * settings.DEVIATIONS)
    spread = np.array([(parts.cov * outer(way)) @ (1, 2, 1) for way in (course, course @ _LEFT)])
    wide = np.flatnonzero(spread.max(axis=0) > ((limit - speed) / settings.DEVIATIONS) ** 2)
    step = settings.SKEW * np.min([np.sqrt(spread[0]), limit - speed, speed / 2], axis=0)[wide]
    twice, kept = np.tile(wide, 2), np.delete(np.arange(len(speed)), wide)
    speed, course, limit = speed[twice] + np.r_[step, -2 * step], course[twice], limit[twice]
    room = np.array([(limit - speed) ** 2, limit**2 - speed**2]) / settings.DEVIATIONS**2
    mean, cov = course * speed[:, None], oriented(course, *np.minimum(room, spread[:, twice]))
    halves = parts.take(twice).times(np.repeat([2 / 3, 1 / 3], len(wide)))
    return joined([parts.take(kept), halves._replace(mean=mean, cov=cov)]), np.r_[kept, twice]
