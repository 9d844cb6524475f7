"""The model's results in the shapes that the API promises."""

from collections.abc import Iterator, Sequence
from itertools import pairwise
from typing import cast

import msgspec
import numpy as np
from numpy.typing import NDArray

from wakemap import model
from wakemap.area import Area, Floats
from wakemap.node.api import shapes
from wakemap.replication import owner, stream_named
from wakemap.roster import Roster

_STEPS = 1e7
"""Numbers are rounded to seven decimals: each more is 6% of a reply."""


class _Two(msgspec.Struct, array_like=True, gc=False):
    """Encoded as a tuple is. It costs half as much to make and free: no collector tracks it."""

    first: object
    second: object


def box(area: Area, x0: float, y0: float, x1: float, y1: float) -> shapes.Box:
    # Parallels bend, so a box reaches farthest to the pole on the area's central meridian.
    middle = min(max(area.width_m / 2, x0), x1)
    lon, lat = area.to_lonlat([x0, x0, middle, middle, x1, x1], [y0, y1] * 3)
    eastward = (lon - area.lon + 180) % 360
    west, east = lon.round(6)[[eastward.argmin(), eastward.argmax()]].tolist()
    south, north = np.sort(lat.round(6))[[0, -1]].tolist()
    x0, y0, x1, y1 = map(float, (x0, y0, x1, y1))
    return shapes.Box(x0=x0, y0=y0, x1=x1, y1=y1, west=west, south=south, east=east, north=north)


class Describer:
    """Describes one map's patterns, with the names that the roster has for them and their craft."""

    def __init__(self, area: Area, roster: Roster, fleet_map: model.FleetMap) -> None:
        self._area, self._roster = area, roster
        # A name follows its id into the pattern that it was merged with, unless that has its own.
        given = dict(roster.pattern_names)
        found = ((fleet_map.resolve(key), name) for key, name in sorted(given.items()))
        self._names = {pattern.id: name for pattern, name in found if pattern} | given

    def pattern(self, found: model.Pattern) -> shapes.Pattern:
        x0, y0, x1, y1 = found.extent
        x, y = (x0 + x1) / 2, (y0 + y1) / 2
        lon, lat = (round(float(degrees), 6) for degrees in self._area.to_lonlat(x, y))
        craft = sorted({owner(stream_named(stream) or 0) for stream in found.streams})
        return shapes.Pattern(
            id=found.id,
            name=self._names.get(found.id),
            state=found.state,
            measurements=found.measurements,
            vessels=found.vessels,
            aliases=found.aliases,
            craft=list(map(self._roster.name, craft)),
            extent=box(self._area, *found.extent),
            centre=shapes.Position(x, y, lon, lat),
            speed=found.speed_m_s,
            course=found.course_deg,
            first_seen=found.first_seen,
            last_seen=found.last_seen,
        )

    def feature(self, found: model.Pattern, lines: Sequence[model.FlowLine]) -> shapes.Feature:
        properties = shapes.FlowProperties(
            pattern=found.id,
            name=self._names.get(found.id),
            state=found.state,
            measurements=found.measurements,
            speed_m_s=found.speed_m_s,
            course_deg=found.course_deg,
            first_seen=found.first_seen,
            last_seen=found.last_seen,
            line_speeds_m_s=[round(line.speed_m_s, 2) for line in lines],
        )
        geometry = shapes.MultiLineString([line.lonlat.round(5).tolist() for line in lines])
        return shapes.Feature(found.id, geometry, properties)


def densities(found: model.Candidates) -> list[float]:
    return _rounded(found.density)


def candidates(
    found: model.Candidates, pattern_ids: Sequence[str], first: int, last: int
) -> list[list[shapes.Candidate]]:
    """A list for each point from `first` up to `last`. Built by columns: there may be 120,000."""
    ids = [*pattern_ids, None]
    bounds = found.point.searchsorted(np.arange(first, last + 1))
    own = slice(bounds[0], bounds[-1])
    steps = _shares(found.weight[own], found.point[own] - first, np.full(last - first, _STEPS))
    listed = list(
        map(
            shapes.Candidate,
            map(ids.__getitem__, found.pattern[own].tolist()),
            (steps / _STEPS).tolist(),
            *map(_rounded, found.mean[own].T),
            _matrices(found.cov[own]),
            _matrices(found.mean_cov[own]),
        )
    )
    parts = slice(*found.parts.candidate.searchsorted([own.start, own.stop]))
    owners = found.parts.candidate[parts] - own.start
    described = map(
        shapes.Part,
        (_shares(found.parts.weight[parts], owners, steps) / _STEPS).tolist(),
        *map(_rounded, found.parts.mean[parts].T),
        _matrices(found.parts.cov[parts]),
    )
    every, starts = list(described), np.flatnonzero(np.diff(owners, prepend=-1)).tolist()
    for at, (start, stop) in zip(owners[starts], pairwise([*starts, len(every)]), strict=True):
        listed[at].parts = every[start:stop]
    return [listed[start:stop] for start, stop in pairwise((bounds - own.start).tolist())]


def _shares(weights: Floats, owners: NDArray[np.int64], totals: Floats) -> Floats:
    """Whole steps that sum to each owner's total. Its first, the heaviest, takes the remainder."""
    steps = np.floor(weights * _STEPS)
    first = np.flatnonzero(np.diff(owners, prepend=-1))
    steps[first] += (totals - np.bincount(owners, steps, len(totals)))[owners[first]]
    return steps


def _rounded(column: Floats) -> list[float]:
    return (np.rint(column * _STEPS) / _STEPS).tolist()


def _matrices(cov: Floats) -> Iterator[shapes.Matrix]:
    """The diagonal is lifted by more than rounding can take from a matrix's definiteness."""
    xx, yy = (_rounded(cov[:, k, k] + 2 / _STEPS) for k in (0, 1))
    xy = _rounded(cov[:, 0, 1])
    return cast(Iterator[shapes.Matrix], map(_Two, map(_Two, xx, xy), map(_Two, xy, yy)))
