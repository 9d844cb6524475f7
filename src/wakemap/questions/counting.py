"""How many vessels cross a line, or are in a polygon.

Each cell is replaced by a fixed sample of vessels that has its moments. A zone counts those within
it. A gate sails each forwards and backwards for about a minute, and counts those that cross:
reports may be that far apart, so the rows on the line itself would be a matter of chance.

So a gate has two counts each way: of those that have just crossed, and of those about to. They
differ where traffic starts, stops or turns beside the line. A vessel that crosses is in both, so
the answer is their mean, but at most twice the lesser. Their difference widens the margin.
Each is divided by the share of that minute's sailing which lies in watched water.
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
_PROBES, _SIGHT_STEPS, _LEAST_SIGHT = 400, 32, 0.15
_SLICES, _MOST_SLICED = 16, 256
_DOUBT = {"all": 0.1, "present": 0.25, "at": 0.35}
"""The map's own standard error, as a share, however many vessels it has seen."""
_UNEVEN = 0.35
"""A gate's further standard error, as a share of the difference between its two counts."""


def gate(fleet_map: FleetMap, line: shapely.LineString) -> dict[str, Any]:
    """The fields of a `replies.Gate`."""
    cells = _sailing(fleet_map)
    legs = [leg for leg in pairwise(shapely.get_coordinates(line)) if math.dist(*leg) > 1e-6]
    sail_s = _SAIL_S + _SAIL_CELLS * cells.size_m / speeds(cells.mean).clip(REST_M_S)
    reach_m = _reach(cells, 0) + sail_s * (speeds(cells.mean) + _reach(cells, 2))
    nearby = [_near(cells, reach_m, *leg) for leg in legs]
    # A second, for each vessel in a cell: rightward and leftward, each from before and from after.
    rates, speed = np.zeros((2, 2, len(sail_s))), np.zeros((2, len(sail_s)))
    crossing = np.zeros((4, 2, len(sail_s)))  # Where, and with what velocity, times that rate.
    slices = _Slices(fleet_map, np.unique(np.concatenate([np.zeros(0, int), *nearby])))
    for (start, end), near in zip(legs, nearby, strict=True):
        leg = end - start
        for at, place, velocity in _samples(cells, near, sum(map(len, nearby))):
            place, within_s = place - start[:, None, None], sail_s[at, None]
            to_left = dot(velocity, to_port(leg))
            in_s = -dot(place, to_port(leg)) / np.where(to_left == 0, 1e-12, to_left)
            where = dot(place + in_s * velocity, leg) / dot(leg, leg)
            rate = (where >= 0) * (where < 1) * (1 - abs(in_s) / within_s).clip(0) / within_s
            rate = rate * slices.weights(at, rate.shape[1]) * [to_left < 0, to_left > 0]
            rates[..., at] += 2 * (rate[:, None] * [in_s > 0, in_s <= 0]).mean(axis=3)
            speed[:, at] += (rate * length(velocity)).mean(axis=2)
            there = start[:, None, None] + place + in_s * velocity
            crossing[..., at] += (
                np.einsum("kcd,wcd->kwc", np.vstack([there, velocity]), rate) / rate.shape[2]
            )

    sight, (way, cell) = np.ones(rates.shape), rates.sum(axis=1).nonzero()
    crossing = crossing[:, way, cell] / rates.mean(axis=1)[way, cell]
    sight[way, :, cell] = _sight(fleet_map, crossing, sail_s[cell])
    flow = rates.mean(axis=1, keepdims=True) * cells.vessels + 1e-300
    counts = _HOUR_S * (rates / sight) @ cells.vessels
    blind = ((sight * flow).sum(axis=2) < _LEAST_SIGHT * flow.sum(axis=2)).any(axis=1)
    through = (2 * counts.min(axis=1) / counts.mean(axis=1).clip(1e-300)).clip(blind, 1)[:, None]
    through = through / sight.mean(axis=1)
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


def _sailing(fleet_map: FleetMap) -> MapCells:
    """Its cells, at the speeds of its time."""
    cells = fleet_map.cells
    scale = np.where([False, False, True, True], fleet_map.faster[:, None], 1)
    return cells._replace(mean=cells.mean * scale, root=cells.root * scale[:, :, None])


def _sight(fleet_map: FleetMap, crossing: Floats, sail_s: Floats) -> Floats:
    """(n, 2): of the sailing that counts before and after (4, n) crossings, the share in sight."""
    steps = min(max(_DRAWS_AT_ONCE // (len(sail_s) + 1), 4), _SIGHT_STEPS)
    after_s = sail_s[:, None, None] * np.outer((-1, 1), 1 - np.sqrt(_evenly(steps)))
    x, y = crossing[:2, :, None, None] + crossing[2:, :, None, None] * after_s
    seen = fleet_map.during("all").watched(x.ravel(), y.ravel())[0].reshape(x.shape) > 0
    # A crossing that is itself out of sight is the tail of a cell, and stands for no others.
    return np.where(seen[..., -1].any(axis=1, keepdims=True), seen.mean(axis=2).clip(1 / steps), 1)


def zone(fleet_map: FleetMap, polygon: shapely.Polygon) -> dict[str, Any]:
    """The fields of a `replies.Zone`."""
    cells = _sailing(fleet_map)
    shapely.prepare([polygon, rim := polygon.exterior])
    inside = shapely.contains_xy(polygon, cells.mean[:, :2]).astype(float)
    speed = inside * speeds(cells.mean)
    cut = np.flatnonzero(shapely.dwithin(rim, shapely.points(cells.mean[:, :2]), _reach(cells, 0)))
    slices = _Slices(fleet_map, cut)
    for at, place, velocity in _samples(cells, cut, 4 * len(cut)):  # Each costs four of a gate's.
        within = shapely.contains_xy(polygon, *place) * slices.weights(at, place.shape[2])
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


class _Slices:
    """Where along their course the vessels of some cells are. A stream stands for less of them
    where others have watched too, as under a camera within its radar's water. Many streams even
    out."""

    def __init__(self, fleet_map: FleetMap, some: Ints) -> None:
        self._some, self._shares = some, np.ones((len(some), _SLICES))
        if len(some) <= _MOST_SLICED:
            along = _turned(fleet_map.cells, some)[:, :2, :1] * (_evenly(_SLICES) - 0.5) * 12**0.5
            x, y = (fleet_map.cells.mean[some, :2, None] + along).swapaxes(0, 1)
            self._shares = fleet_map.own_share(some, x, y) + 1e-6

    def weights(self, at: Ints, draws: int) -> Floats:
        """(cells, draws), of mean 1."""
        shares = self._shares[self._some.searchsorted(at)]
        slice_ = ((_draws()[0, :draws] / 12**0.5 + 0.5) * _SLICES).astype(int)
        return np.asarray(shares[:, slice_] / shares.mean(axis=1, keepdims=True))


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
        self._sensors = fleet_map.sensors(*shapely.get_coordinates(beside[:: len(own) // 16 + 1]).T)
        self.watched = float(np.average(watched_s > 0, weights=weights))
        self._watched_s = max(np.average(watched_s, weights=weights) / (self.watched or 1), 1)
        self._map, self._vessels = fleet_map, fleet_map.cells.vessels * (self.watched > 0)

    def total(
        self, gain: Floats, passes: Floats, one_s: float, doubt: float = 0
    ) -> tuple[float, replies.Pair]:
        """With its margin. `passes` are those behind each second that was measured in a cell, and
        `one_s` is what one more pass would add, times the watched time.

        The margin is Wilson's for a Poisson count, with `doubt` and the map's own. Its top is as if
        the water that was not watched were as busy as the rest. It also holds the map's other
        readings.
        """
        its, total = self._map, float(self._vessels @ gain)
        seen = float(its.cells.seconds @ passes) / self._sensors
        one = one_s * self._sensors / self._watched_s

        def margin(total: float, share: float) -> tuple[float, float]:
            each = (total + one) / (seen * (total > 0) + 1)
            variance = each * (total + each) + doubt**2 + (share * total) ** 2
            if its.t is not None:  # In a quiet hour, its own few passes are the greater doubt.
                own = (
                    self._sensors
                    / self._watched_s
                    * float(its.cells.seconds @ gain)
                    / (seen * self._sensors or 1)
                )
                if own * (total + own) > variance:
                    each, variance = own, own * (total + own)
            middle, half = total + 1.92 * each, 1.96 * math.sqrt(variance)
            return middle - half, middle + half

        edges = [*margin(total, _DOUBT[its.period if its.t is None else "at"])]
        for vessels in its.readings if self.watched else ():
            edges += margin(float(vessels @ gain), _DOUBT["all"])
        return _rounded(total), (
            _rounded(max(min(edges), 0)),
            _rounded(max(edges) / (self.watched or 1)),
        )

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
        drawn = (cells.mean[at, :, None] + _turned(cells, at) @ _draws()[:, :count]).swapaxes(0, 1)
        yield at, drawn[:2], drawn[2:]


def _turned(cells: MapCells, at: Ints) -> Floats:
    """Their roots, with the first axis along their course."""
    root = cells.root[at]
    ahead = np.einsum("nij,ni->jn", root[:, :2, :2], cells.mean[at, 2:]) + 1e-9
    turn = np.array([ahead, to_port(ahead)]) / length(ahead)
    root[:, :, :2] = root[:, :, :2] @ turn.T
    return root


def _probes(polygon: shapely.Polygon) -> tuple[Any, Floats]:
    """Points all over it, and the area that each stands for."""
    west, south, east, north = polygon.bounds
    lines = math.isqrt(_PROBES) + 1
    x, y = np.linspace(west, east, lines)[:, None], np.linspace(south, north, lines)
    parts = shapely.intersection(polygon, shapely.box(x[:-1], y[:-1], x[1:], y[1:])).ravel()
    parts = parts[shapely.area(parts) > 0]
    return shapely.point_on_surface(parts), shapely.area(parts)
