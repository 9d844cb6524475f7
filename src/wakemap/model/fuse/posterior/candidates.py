"""Each pattern's share of the traffic at a point, and the posterior of its velocity there."""

from collections.abc import Callable, Sequence
from dataclasses import dataclass
from functools import cached_property, partial
from itertools import chain, pairwise, starmap

import numpy as np
from numpy.typing import ArrayLike

from wakemap.area import Floats
from wakemap.model.fuse.pieces import LEFT_OUT, NO_PATTERN, Labelled
from wakemap.model.fuse.posterior import cells as stored
from wakemap.model.fuse.posterior import footprints, mixture, splines
from wakemap.model.fuse.posterior.equations import Equations, spacing_m, update
from wakemap.model.fuse.posterior.field import Field
from wakemap.model.fuse.posterior.mixture import Gaussians
from wakemap.model.learn.moments import Ints
from wakemap.model.settings import posterior as settings

_FARTHEST_M = 1e7


@dataclass(frozen=True)
class Parts:
    """The Gaussians of those candidates that one describes poorly: by candidate, heaviest first."""

    candidate: Ints  # (m,)
    weight: Floats  # (m,), summing to the candidate's
    mean: Floats  # (m, 2)
    cov: Floats  # (m, 2, 2)


@dataclass(frozen=True)
class Candidates:
    """Columns, sorted by point and then heaviest first."""

    point: Ints  # (k,)
    pattern: Ints  # (k,), NO_PATTERN for moving traffic that fits none
    weight: Floats  # (k,)
    mean: Floats  # (k, 2)
    cov: Floats  # (k, 2, 2), of one vessel's measured velocity
    mean_cov: Floats  # (k, 2, 2), of the mean
    parts: Parts
    density: Floats  # (points,), moving vessels per square kilometre


Pieces = Sequence[Sequence[bytes]]
"""Of the traffic in no pattern, and then of each pattern."""
Drift = Callable[[int, Floats, Floats], tuple[Floats, Floats, float]]
"""For a pattern at some points: the log of its speed now over the long run's, the variance of that,
and the variance that drift has added to the long run's spread."""


class Solver:
    """`posterior` is a pure function of its argument. This class only remembers earlier work."""

    def __init__(self, land: footprints.Land | None = None) -> None:
        self._land, self._decoder = land, stored.Decoder()
        self._equations: dict[str, Equations] = {}

    def posterior(self, labelled: Labelled) -> "Posterior":
        held, none = self._decoder.pieces(labelled.bodies), np.zeros(0, np.int64)
        labels = [labelled.labels[stream] for stream in held]
        firsts = np.cumsum([0, *map(len, labels)])[:-1]
        at, dormant = np.divmod(np.concatenate([none, *(own.keys for own in held.values())]), 2)
        at += firsts.repeat([len(own.keys) for own in held.values()])
        label = np.concatenate([none, *labels])[at]
        rate = np.concatenate([none, *(labelled.rates[stream] for stream in held)])[at]
        shown = (label != LEFT_OUT) & (rate > 0) & ((dormant == 0) | (labelled.period == "all"))
        order = np.flatnonzero(shown)[label[shown].argsort(kind="stable")]
        each = np.split(order, label[order].searchsorted(np.arange(len(labelled.ids))))
        every = list(chain.from_iterable(own.records for own in held.values()))
        pieces = [[every[k] for k in some.tolist()] for some in each]
        rates = [rate[some] for some in each]
        self._equations = {key: self._equations.get(key) or Equations() for key in labelled.ids}
        equations = list(self._equations.values())
        changes = labelled.drift, self._land, labelled.trust
        return Posterior(pieces, rates, labelled.ages_s, equations, *changes)


class Posterior:
    """A pattern's field is solved only once a point in its water is asked for."""

    def __init__(
        self,
        pieces: Pieces,
        rates: Sequence[ArrayLike],
        ages_s: Floats,
        equations: Sequence[Equations],
        drift: Drift | None = None,
        land: footprints.Land | None = None,
        trust: Callable[[int], tuple[float, float, bool]] = lambda _: (1, 1, False),
    ) -> None:
        """A piece's rate turns its cells' seconds into the vessels to expect in them."""
        self._pieces, self._ages_s, self._equations = pieces, ages_s, equations
        self._drift, self._land, self._trust = drift, land, trust
        self._fields, self._breadths = dict[int, Field](), dict[int, float]()
        every = list(chain.from_iterable(pieces))
        sizes = np.fromiter(map(len, every), np.int64) // stored.STORED.itemsize
        self._cells = stored.joined(every)
        self._rates = np.concatenate(rates, dtype=float).repeat(sizes)
        self._labels = (np.arange(len(pieces)) - 1).repeat(list(map(len, pieces))).repeat(sizes)
        self._bounds = self._labels.searchsorted(np.arange(len(pieces))).tolist()
        """The first cell of each pattern, and then their number."""
        vessels = self._cells["seconds"] * self._rates
        strays = vessels[: self._bounds[0]].sum() / (vessels.sum() or 1)
        self._novelty = min(strays, settings.MOST_NOVELTY) * (strays > settings.LEAST_PART)

    def support(self, pattern: int) -> tuple[Floats, Floats, Floats, Floats]:
        """The centroid, size and passes of each of a pattern's cells."""
        cells = stored.widened(self._own(pattern))
        return cells["mean"][:, 0], cells["mean"][:, 1], cells["size_m"], cells["passes"]

    def fields(self, xy: Floats) -> Gaussians:
        """Only the patterns' own Gaussians at (n, 2) points: far less work in untidy water."""
        return self._from_fields(xy, *self._shares(xy)[2])[0]

    def velocity(self, x: ArrayLike, y: ArrayLike) -> Candidates:
        xy = np.column_stack([np.ravel(x), np.ravel(y)]).astype(float)
        xy = np.nan_to_num(xy, nan=_FARTHEST_M).clip(-_FARTHEST_M, _FARTHEST_M)
        density, strays, shares = self._shares(xy)
        fields, doubt, disorder, faster = self._from_fields(xy, *shares)

        # Untidy water is told by the fields there. Strays have none, and are always pooled.
        total = partial(mixture.totals, fields.point, count=len(xy))
        disorder = total(fields.weight * disorder) / (total(fields.weight) + 1e-12)
        untidy = np.interp(disorder, (settings.TIDY, settings.UNTIDY), (0, settings.MOST_UNTIDY))
        tidy = np.flatnonzero((untidy == 0) & (strays > 0))
        tidy_strays, _ = self._pools(xy, tidy, self._bounds[0])
        pooled, passes = self._pools(xy, np.flatnonzero(untidy), len(self._cells))
        owner = self._index(fields, pooled)  # A pattern that is not offered here counts as none.
        pooled.pattern[owner < 0] = NO_PATTERN
        if self._drift:
            ratio = np.append(faster, 1)[owner, None]
            pooled = pooled._replace(mean=pooled.mean * ratio, cov=pooled.cov * ratio**2)
        fields = fields.times(1 - untidy[fields.point])
        others = [
            tidy_strays.times(strays[tidy_strays.point]),
            pooled.times(1 - untidy[pooled.point]).take(pooled.pattern == NO_PATTERN),
            mixture.heavy_tailed(pooled.times(untidy[pooled.point]), passes),
        ]
        if self._novelty:
            novel = mixture.novel(mixture.joined([fields, *others]), len(xy))
            others.append(novel.times(self._novelty / (1 - self._novelty)))
        return self._ranked(fields, doubt, mixture.joined(others), 1e6 * density)

    @cached_property
    def _fastest(self) -> Floats:
        """For the strays and each pattern, the highest root mean square speed of a cell. Some row
        was at least that fast, so no slope is followed beyond it."""
        mean, root, most = (
            self._cells["mean"][:, 2:],
            self._cells["root"][:, 2:],
            np.zeros(len(self._pieces)),
        )
        squares = np.einsum("ni,ni->n", mean, mean) + np.einsum("nij,nij->n", root, root)
        np.maximum.at(most, self._labels + 1, squares.astype(float))
        return np.maximum(np.sqrt(most), stored.SLOWEST_M_S)

    def _own(self, pattern: int) -> stored.Cells:
        return self._cells[self._bounds[pattern] : self._bounds[pattern + 1]]

    def _breadth(self, pattern: int) -> float:
        if pattern not in self._breadths:
            self._breadths[pattern] = footprints.breadth(self._own(pattern))
        return self._breadths[pattern]

    def _near(self, xy: Floats, stop: int) -> footprints.Near:
        """Those of the cells up to `stop` that may reach any of the points."""
        place = footprints.places(self._cells[:stop])
        at = footprints.reaching(xy, place) if len(xy) else self._labels[:0]
        labels, broad = self._labels[at], np.zeros(len(self._pieces))
        for pattern in np.flatnonzero(np.bincount(labels + 1)[1:]).tolist():
            broad[pattern] = self._breadth(pattern)
        return footprints.Near(self._cells.take(at), labels, self._rates[at], broad[labels])

    def _shares(self, xy: Floats) -> tuple[Floats, Floats, tuple[Ints, Ints, Floats]]:
        """At each point the vessels a square metre, and the strays' share of them. Then the
        patterns' shares as (point, pattern, share), by pattern."""
        near = self._near(xy, len(self._cells))
        density, found = np.zeros(len(xy)), [(self._labels[:0], self._labels[:0], self._rates[:0])]
        ashore = self._land(xy) if self._land else np.zeros(len(xy), bool)
        age_s = max(self._ages_s, default=np.inf)
        for tile in footprints.tiles(xy, near):
            labels = near.labels[tile.cells]
            starts = np.flatnonzero(np.append(True, labels[1:] != labels[:-1]))
            each = np.add.reduceat(tile.density, starts, axis=1)
            each *= footprints.known(tile, xy, near.cells, ashore, age_s)[:, None]
            density[tile.points] = total = each.sum(axis=1)
            row, column = np.nonzero(each > settings.LEAST_SHARE * total[:, None])
            found.append((tile.points[row], labels[starts][column], each[row, column] / total[row]))
        point, pattern, share = map(np.concatenate, zip(*found, strict=True))
        order = (pattern << 32 | point).argsort()
        stray, own = np.split(order, [np.count_nonzero(pattern == NO_PATTERN)])
        strays = mixture.totals(point[stray], share[stray], len(xy))
        return density, strays, (point[own], pattern[own], share[own])

    def _from_fields(
        self, xy: Floats, point: Ints, pattern: Ints, share: Floats
    ) -> tuple[Gaussians, Floats, Floats, Floats]:
        """The patterns' Gaussians, their means' covariances, their disorder, and the present's
        factor on their speeds."""
        disorder, faster = np.ones((2, len(point)))
        mean, doubt, spread = np.empty((3, len(point), 2))
        starts = splines.starts(pattern)
        self._solve([index for index in pattern[starts].tolist() if index not in self._fields])
        for own in starmap(slice, pairwise([*starts.tolist(), len(pattern)])):
            index, places = int(pattern[own.start]), xy.take(point[own], axis=0)
            speed, course, doubt[own], spread[own], disorder[own] = self._fields[index].at(places)
            mean[own] = np.minimum(speed, self._fastest[index + 1])[:, None] * course
            if self._drift:
                log_ratio, variance, drifted = self._drift(index, *places.T)
                faster[own] = np.exp(log_ratio)
                doubt[own, 0] += variance
                spread[own, 0] = np.maximum(spread[own, 0] - drifted, spread[own, 0] / 10)
        mean *= faster[:, None]
        doubt += (
            settings.UNRESOLVED * spread + settings.UNSURE_M_S**2 / (mean * mean).sum(1)[:, None]
        )
        mean_cov, cov = (mixture.oriented(mean, *both.T) for both in (doubt, doubt + spread))
        return Gaussians(point, pattern, share, mean, cov), mean_cov, disorder, faster

    def _solve(self, patterns: Sequence[int]) -> None:
        trust, equations = list(map(self._trust, patterns)), [self._equations[k] for k in patterns]
        pieces = [
            stored.by_share(self._pieces[index + 1]) if relayed else self._pieces[index + 1]
            for index, (_, _, relayed) in zip(patterns, trust, strict=True)
        ]
        update(equations, pieces, [spacing_m(self._own(k), self._breadth(k)) for k in patterns])
        for index, own, (fuller, steadiness, _) in zip(patterns, equations, trust, strict=True):
            self._fields[index] = Field(own, self._ages_s[index], fuller, steadiness)

    def _pools(self, xy: Floats, points: Ints, stop: int) -> tuple[Gaussians, Floats]:
        """`mixture.pools` at some of the points, from the cells up to `stop`."""
        passes = np.zeros(len(xy))
        if not len(points):
            return mixture.joined([]), passes
        near = self._near(xy[points], stop)
        found, passes[points] = mixture.pools(xy[points], near)
        too_fast = stored.polar(found.mean)[0] / self._fastest[found.pattern + 1]
        mean = found.mean / np.maximum(too_fast, 1)[:, None]
        return found._replace(point=points[found.point], mean=mean), passes

    @staticmethod
    def _index(fields: Gaussians, others: Gaussians) -> Ints:
        """The row of `fields` with the same point and pattern as each of `others`, or -1."""
        keys, wanted = (g.pattern << 32 | g.point for g in (fields, others))
        at = keys.searchsorted(wanted)
        return np.where(np.append(keys, -1)[at] == wanted, at, -1)

    def _ranked(
        self, fields: Gaussians, doubt: Floats, others: Gaussians, density: Floats
    ) -> Candidates:
        """A pattern's candidate is its field's Gaussian, and the null candidate has the moments of
        its own. Whichever is made of several Gaussians that matter has those as its parts."""
        strays = others.take(others.pattern == NO_PATTERN)
        strays = strays.take(strays.point.argsort(kind="stable"))
        null = mixture.merged(strays, strays.point)
        whole = mixture.joined([fields, null])
        doubt = np.concatenate([doubt, settings.STRAY_DOUBT * null.cov])
        owner = self._index(fields, others)
        own = owner >= 0
        weight = whole.weight + np.bincount(owner[own], others.weight[own], len(whole.weight))
        weight /= np.bincount(whole.point, weight)[whole.point]
        order = (whole.point - weight / 2).argsort(kind="stable")

        owner[~own] = len(fields.point) + null.point.searchsorted(others.point[~own])
        mixed = np.unique(owner[own])
        parts, owner = mixture.joined([fields.take(mixed), others]), np.append(mixed, owner)
        kept = parts.weight > settings.LEAST_PAIR
        kept &= np.bincount(owner, kept)[owner] > 1
        parts, owner = parts.take(kept), owner[kept]
        share = parts.weight / np.bincount(owner, parts.weight)[owner]
        rank = np.empty_like(order)
        rank[order] = np.arange(len(order))
        at = (rank[owner] - share / 2).argsort(kind="stable")
        listed = Parts(
            rank[owner[at]], (share * weight[owner])[at], parts.mean[at], _square(parts.cov[at])
        )
        point, pattern, weight, mean, cov = whole._replace(weight=weight).take(order)
        mean_cov = _square(doubt.take(order, axis=0))
        return Candidates(point, pattern, weight, mean, _square(cov), mean_cov, listed, density)


def _square(cov: Floats) -> Floats:
    return cov.take([[0, 1], [1, 2]], axis=1)
