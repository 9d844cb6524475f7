"""The reader's side of the model: from the newest body of each stream to one map."""

import copy
import math
import sys
from collections.abc import Mapping
from functools import cached_property
from itertools import islice, pairwise
from typing import Any, Literal

import msgspec
import numpy as np
from numpy.typing import ArrayLike

from wakemap.area import Floats
from wakemap.model.fuse import listing, names
from wakemap.model.fuse.join import Joiner
from wakemap.model.fuse.parts import Decoder, Parts
from wakemap.model.fuse.pieces import Labelled, Period
from wakemap.model.fuse.posterior import Candidates, Posterior, Solver
from wakemap.model.learn import moments
from wakemap.model.learn.moments import Ints

MAX_ALIASES = 8
_LOW = (1 << 32) - 1


class Pattern(msgspec.Struct, frozen=True):
    """One connected flow. `aliases` are the oldest few of the other ids that resolve to it."""

    id: str
    measurements: int
    aliases: tuple[str, ...]
    extent: tuple[float, float, float, float]
    speed_m_s: float
    course_deg: float
    first_seen: float
    last_seen: float
    state: Literal["active", "dormant"]
    streams: tuple[str, ...]
    """Those that saw it, in the order of their names."""


class Fuser:
    """`fuse` is a pure function of the bodies. This class only remembers work that it has done."""

    def __init__(self, land: Any = None) -> None:
        self._decoder, self._joiner, self._solver = Decoder(), Joiner(), Solver(land)

    def fuse(
        self, bodies: Mapping[str, bytes], generations: Mapping[str, int] | None = None
    ) -> "FleetMap":
        """The map of the present. `generations` has the streams whose craft were discarded."""
        parts = self._decoder.parts(bodies)
        groups = self._joiner.join(parts.moments, parts.stream)
        first = parts.starts[parts.stream]
        listed = listing.is_pattern(parts.traits, parts.records, parts.at, first, groups)
        return FleetMap(dict(bodies), parts, np.where(listed, groups, -1), self._solver)


class FleetMap:
    """The patterns, oldest first. Their measurements and `other` add up to all measurements."""

    def __init__(
        self, bodies: dict[str, bytes], parts: Parts, groups: Ints, solver: Solver
    ) -> None:
        """`groups` is the listed group of each piece, or -1."""
        self.period: Period = "present"
        self._keys, self._bodies, self._solver = parts.keys, bodies, solver
        self._periods: dict[Period, FleetMap] = {}
        self._records, self._starts = parts.records, parts.starts
        group_of = np.full(len(parts.records), -1)
        group_of[parts.at] = groups
        by_age = names.order(parts.records, parts.at[groups >= 0])
        # A group that has no stamp has no name, and is not listed.
        oldest = np.full(2 * len(groups) + 1, len(by_age))
        np.minimum.at(oldest, group_of[by_age], np.arange(len(by_age)))
        named = group_of[by_age[np.sort(oldest[oldest < len(by_age)])]]
        index = np.full(len(oldest), -1)
        index[named] = np.arange(len(named))
        self._labels = index[group_of]
        order, self._stamped_starts = _by_label(self._labels[by_age], len(named))
        self._stamped = by_age[order]
        self.other = sum(parts.records["count"][self._labels < 0].tolist())
        self.patterns = self._describe(parts, len(named)) if len(named) else []

    def during(self, period: Period) -> "FleetMap":
        """The map of the same bodies for another period."""
        if period != self.period and period not in self._periods:
            other = self._periods[period] = copy.copy(self)
            other.period, other._periods = period, {}
            vars(other).pop("posterior", None)
        return self._periods.get(period, self)

    def resolve(self, pattern_id: str) -> Pattern | None:
        """The pattern with this id, or the one that it has been merged into."""
        listed = next((pattern for pattern in self.patterns if pattern.id == pattern_id), None)
        return listed or self._by_name.get(pattern_id)

    def support(self, pattern_index: int) -> tuple[Floats, Floats, Floats, Floats]:
        """Where a pattern has data: x, y, size in metres and weight."""
        return self.posterior.support(pattern_index)

    def velocity(self, x: ArrayLike, y: ArrayLike) -> Candidates:
        return self.posterior.velocity(np.asarray(x, float), np.asarray(y, float))

    def _describe(self, parts: Parts, count: int) -> list[Pattern]:
        own, bounds = _by_label(self._labels[parts.at], count)
        at, starts, records = parts.at[own], bounds[:-1], parts.records
        counts, boxes = records["count"][at], parts.boxes.take(own, axis=0)
        n, _, _, east, north = parts.moments[:, :5].T
        east, north, labels = (east / n)[own], (north / n)[own], self._labels[at]
        total, east, north, speed = (
            np.bincount(labels, (counts + 1.0) * column).tolist()
            for column in (1, east, north, np.sqrt(east * east + north * north))
        )
        # In two halves, which cannot overflow.
        high, low = (
            np.add.reduceat(half, starts).tolist() for half in (counts >> 32, counts & _LOW)
        )
        extents = np.hstack(
            [np.minimum.reduceat(boxes[:, :2], starts), np.maximum.reduceat(boxes[:, 2:], starts)]
        ).tolist()
        first_t = np.minimum.reduceat(records["first_t"][at], starts).tolist()
        last_t = np.maximum.reduceat(records["last_t"][at], starts).tolist()
        streams = np.split(parts.stream[own], bounds[1:-1])
        ids = self._names(MAX_ALIASES + 1)
        return [
            Pattern(
                id=ids[index][0],
                measurements=(high[index] << 32) + low[index],
                aliases=ids[index][1:],
                extent=tuple(extents[index]),
                speed_m_s=round(speed[index] / total[index], 2),
                course_deg=round(math.degrees(math.atan2(east[index], north[index])) % 360, 1)
                % 360,
                first_seen=float(first_t[index]),
                last_seen=float(last_t[index]),
                state="active",
                streams=tuple(self._keys[s] for s in np.unique(streams[index]).tolist()),
            )
            for index in range(count)
        ]

    def _names(self, limit: int) -> list[tuple[str, ...]]:
        """For each pattern, the oldest ids that its components carry."""
        sizes = np.minimum(np.diff(self._stamped_starts), limit)
        at = self._stamped[moments.runs(self._stamped_starts[:-1], sizes)]
        keys = map(self._keys.__getitem__, (self._starts.searchsorted(at, "right") - 1).tolist())
        tags = zip(
            keys, *(self._records[f][at].tolist() for f in ("tag", "tag_bytes")), strict=True
        )
        return [names.oldest(tuple(islice(tags, size)), limit) for size in sizes.tolist()]

    @cached_property
    def _by_name(self) -> dict[str, Pattern]:
        every = zip(self.patterns, self._names(sys.maxsize), strict=True)
        return {name: pattern for pattern, ids in every for name in ids}

    @cached_property
    def posterior(self) -> Posterior:
        ages_s = np.array([pattern.last_seen - pattern.first_seen for pattern in self.patterns])
        spans = zip(self._keys, pairwise(self._starts.tolist()), strict=True)
        labels = {key: self._labels[start:stop] for key, (start, stop) in spans}
        bodies = {key: self._bodies[key] for key in self._keys}
        ids = [pattern.id for pattern in self.patterns]
        return self._solver.posterior(Labelled(self.period, bodies, labels, ids, ages_s))


def _by_label(labels: Ints, count: int) -> tuple[Ints, Ints]:
    """The indices in a stable order by label, without label -1, and the bounds of the runs."""
    # Short integers get a radix sort.
    order = (labels + 1).astype(np.min_scalar_type(count)).argsort(kind="stable")
    bounds = np.bincount(labels + 1, minlength=count + 1).cumsum()
    return order[bounds[0] :], bounds - bounds[0]
