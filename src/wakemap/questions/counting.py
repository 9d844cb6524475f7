"""How many vessels cross a line, or are in a polygon.

Each cell is replaced by a fixed sample of vessels that has its moments. A zone counts those within
it. A gate sails each forwards and backwards for about a minute, and counts those that cross:
reports may be that far apart, so the rows on the line itself would be a matter of chance.

So a gate has two counts each way: of those that have just crossed, and of those about to. They
differ where traffic starts, stops or turns beside the line. A vessel that crosses is in both, so
the answer is their mean, but at most twice the lesser. Their difference widens the margin.
"""

import math
from collections.abc import Iterator, Sequence
from functools import cache
from itertools import pairwise
from statistics import NormalDist
from typing import Any

import numpy as np
import shapely

from wakemap import replies
from wakemap.area import Floats
from wakemap.model import FleetMap, MapCells
from wakemap.questions.ellipses import Array, dot, length, to_port
from wakemap.tracks import REST_M_S, Ints, speeds

_HOUR_S = 3600
_SAIL_S, _SAIL_CELLS = 50.0, 0.07
_MOST_DRAWS, _LEAST_DRAWS, _DRAWS_IN_ALL, _DRAWS_AT_ONCE = 2048, 16, 1 << 20, 1 << 15
_WIDEST = 3.7
"""Of the draws, in standard deviations."""
_PROBES = 400
_DOUBT = {"all": 0.1, "present": 0.25, "at": 0.35}
"""The map's own standard error, as a share, however many vessels it has seen."""
_UNEVEN = 0.35
"""A gate's further standard error, as a share of the difference between its two counts."""


def gate(fleet_map: FleetMap, line: shapely.LineString) -> dict[str, Any]:
    """The fields of a `replies.Gate`."""
    cells = fleet_map.cells
    legs = [leg for leg in pairwise(shapely.get_coordinates(line)) if math.dist(*leg) > 1e-6]
    sail_s = _SAIL_S + _SAIL_CELLS * cells.size_m / speeds(cells.mean).clip(REST_M_S)
    reach_m = _reach(cells, 0) + sail_s * (speeds(cells.mean) + _reach(cells, 2))
    nearby = [_near(cells, reach_m, *leg) for leg in legs]
    # A second, for each vessel in a cell: rightward and leftward, each from before and from after.
    rates, speed = np.zeros((2, 2, len(sail_s))), np.zeros((2, len(sail_s)))
    for (start, end), near in zip(legs, nearby, strict=True):
        leg = end - start
        for at, place, velocity in _samples(cells, near, sum(map(len, nearby))):
            place, within_s = place - start[:, None, None], sail_s[at, None]
            to_left = dot(velocity, to_port(leg))
            in_s = -dot(place, to_port(leg)) / np.where(to_left == 0, 1e-12, to_left)
            where = dot(place + in_s * velocity, leg) / dot(leg, leg)
            rate = (where >= 0) * (where < 1) * (1 - abs(in_s) / within_s).clip(0) / within_s
            rate = rate * [to_left < 0, to_left > 0]
            rates[..., at] += 2 * (rate[:, None] * [in_s > 0, in_s <= 0]).mean(axis=3)
            speed[:, at] += (rate * length(velocity)).mean(axis=2)

    counts = _HOUR_S * rates @ cells.vessels
    through = (2 * counts.min(axis=1) / counts.mean(axis=1).clip(1e-300)).clip(max=1)[:, None]
    passes, doubts = through * rates.mean(axis=1), _UNEVEN * np.ptp(counts, axis=1)
    probes = shapely.line_interpolate_point(line, _evenly(_PROBES), normalized=True)
    count = _Count(fleet_map, line, speed.sum(axis=0) > 0, probes, np.ones(_PROBES))
    right, left = (count.total(_HOUR_S * passes[k], passes[k], _HOUR_S, doubts[k]) for k in (0, 1))
    patterns = count.by_pattern(list(_HOUR_S * passes), _HOUR_S * (through * speed).sum(axis=0))
    return {
        "rightward": right[0],
        "leftward": left[0],
        "margins": replies.Margins(right[1], left[1]),
        "patterns": [replies.Crossings(*row) for row in patterns],
        "watched": _rounded(count.watched),
    }


def zone(fleet_map: FleetMap, polygon: shapely.Polygon) -> dict[str, Any]:
    """The fields of a `replies.Zone`."""
    cells = fleet_map.cells
    shapely.prepare([polygon, rim := polygon.exterior])
    inside = shapely.contains_xy(polygon, cells.mean[:, :2]).astype(float)
    speed = inside * speeds(cells.mean)
    cut = np.flatnonzero(shapely.dwithin(rim, shapely.points(cells.mean[:, :2]), _reach(cells, 0)))
    for at, place, velocity in _samples(cells, cut, 4 * len(cut)):  # Each costs four of a gate's.
        within = shapely.contains_xy(polygon, *place)
        inside[at], speed[at] = within.mean(axis=1), (within * length(velocity)).mean(axis=1)

    count = _Count(fleet_map, polygon, inside > 0, *_probes(polygon))
    across_m = math.pi * polygon.area / polygon.length  # Cauchy's mean chord.
    vessels, margin = count.total(inside, speed / across_m, across_m / (4 * REST_M_S))
    return {
        "vessels": vessels,
        "margin": margin,
        "patterns": [replies.Occupants(*row) for row in count.by_pattern([inside], speed)],
        "watched": _rounded(count.watched),
    }


class _Count:
    """Sums over the cells of a map, in some water. A *gain* is what one vessel in a cell adds."""

    def __init__(
        self, fleet_map: FleetMap, water: Any, adds: Array, probes: Any, weights: Floats
    ) -> None:
        """`probes` lie evenly over the water, and may all miss a small sensor's. So it is also
        probed beside the cells whose traffic `adds` to it, with the weight of half a probe."""
        own = fleet_map.cells.mean[adds, :2][:: adds.sum() // _PROBES + 1]
        beside = shapely.get_point(shapely.shortest_line(water, shapely.points(own)), 0)
        weights = np.append(weights, np.full(len(own), weights.mean() / 2) / len(own))
        watched_s = fleet_map.watched(*shapely.get_coordinates([*probes, *beside]).T)[0]
        self.watched = float(np.average(watched_s > 0, weights=weights))
        self._watched_s = max(np.average(watched_s, weights=weights) / (self.watched or 1), 1)
        self._map, self._vessels = fleet_map, fleet_map.cells.vessels * (self.watched > 0)

    def total(
        self, gain: Floats, passes: Floats, one_s: float, doubt: float = 0
    ) -> tuple[float, replies.Pair]:
        """With its margin. `passes` are those behind each second that was measured in a cell, and
        `one_s` is what one more pass would add, times the watched time.

        The margin is Wilson's for a Poisson count, with `doubt` and the map's own. Its top is as if
        the water that was not watched were as busy as the rest.
        """
        total, seen = float(self._vessels @ gain), float(self._map.cells.seconds @ passes)
        each = (total + one_s / self._watched_s) / (seen * (total > 0) + 1)
        doubt = math.hypot(doubt, _DOUBT[self._map.period if self._map.t is None else "at"] * total)
        middle, half = total + 1.92 * each, 1.96 * math.sqrt(each * (total + each) + doubt**2)
        low, high = max(middle - half, 0), (middle + half) / (self.watched or 1)
        return _rounded(total), (_rounded(low), _rounded(high))

    def by_pattern(self, gains: Sequence[Floats], speed: Floats) -> Iterator[Any]:
        """Each one's id, totals and mean speed, the busiest first."""
        ids, pattern = [None, *self._map.ids], self._map.cells.pattern + 1
        *totals, sped = (np.bincount(pattern, self._vessels * each) for each in (*gains, speed))
        both = np.sum(totals, axis=0)
        for at in (-both).argsort(kind="stable")[: np.count_nonzero(both)].tolist():
            yield ids[at], *(_rounded(each[at]) for each in totals), _rounded(sped[at] / both[at])


def _rounded(value: float) -> float:
    return float(f"{value:.6g}")


def _evenly(count: int) -> Floats:
    return (np.arange(count) + 0.5) / count


def _reach(cells: MapCells, first: int) -> Floats:
    """How far a draw may be from its cell's mean: in place for 0, and in velocity for 2."""
    return _WIDEST * np.sqrt((cells.root[:, first : first + 2] ** 2).sum(axis=(1, 2)))


def _near(cells: MapCells, reach_m: Floats, start: Floats, end: Floats) -> Ints:
    offset, leg = (cells.mean[:, :2] - start).T, end - start
    nearest = leg[:, None] * (dot(offset, leg) / dot(leg, leg)).clip(0, 1)
    return np.flatnonzero(length(offset - nearest) < reach_m)


@cache
def _draws() -> Floats:
    """(4, n) of variance 1: the first is uniform, and the rest normal. Any even number of them,
    from the start, is symmetrical and evenly spread (a Kronecker sequence)."""
    shares = np.outer(1.1673039783 ** -np.arange(1, 5), np.arange(_MOST_DRAWS // 2) + 0.5) % 1
    normal = np.vectorize(NormalDist().inv_cdf)(shares[1:]).clip(-_WIDEST, _WIDEST)
    return np.kron([(shares[0] - 0.5) * math.sqrt(12), *normal], (1, -1))


def _samples(cells: MapCells, some: Ints, in_all: int) -> Iterator[tuple[Ints, Floats, Floats]]:
    """A few cells at a time, with (2, cells, draws) places and velocities. The more cells a
    question has `in_all`, the fewer draws each needs. Traffic is even along its course, so the
    samples of a lane's cells meet without a gap."""
    count = min(max(_DRAWS_IN_ALL >> in_all.bit_length(), _LEAST_DRAWS), _MOST_DRAWS)
    for first in range(0, len(some), step := _DRAWS_AT_ONCE // count):
        at = some[first : first + step]
        root = cells.root[at]
        ahead = np.einsum("nij,ni->jn", root[:, :2, :2], cells.mean[at, 2:]) + 1e-9
        turn = np.array([ahead, to_port(ahead)]) / length(ahead)
        root[:, :, :2] = root[:, :, :2] @ turn.T
        drawn = (cells.mean[at, :, None] + root @ _draws()[:, :count]).swapaxes(0, 1)
        yield at, drawn[:2], drawn[2:]


def _probes(polygon: shapely.Polygon) -> tuple[Any, Floats]:
    """Points all over it, and the area that each stands for."""
    west, south, east, north = polygon.bounds
    lines = math.isqrt(_PROBES) + 1
    x, y = np.linspace(west, east, lines)[:, None], np.linspace(south, north, lines)
    parts = shapely.intersection(polygon, shapely.box(x[:-1], y[:-1], x[1:], y[1:])).ravel()
    parts = parts[shapely.area(parts) > 0]
    return shapely.point_on_surface(parts), shapely.area(parts)
