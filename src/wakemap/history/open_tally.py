"""A tally that still takes batches, and what each of them adds to it."""

from collections.abc import Iterator
from typing import NamedTuple

import numpy as np
import shapely
from msgspec import structs
from numpy.typing import NDArray

from wakemap import model
from wakemap.area import KNOT_M_S, Floats
from wakemap.batch import SQUARE_M, Batch, Squares, Watch, Water
from wakemap.history import grid as grids
from wakemap.history.grid import Cover, Grid, Ints, Places
from wakemap.history.rasters import WATCHED, Kind, OpenRaster, Sums
from wakemap.history.tally import Label, Position, Run, Tally, united
from wakemap.replication import Fold

_MOST_RASTERS, _MOST_RUNS = 8, 2048
_MOST_GRIDS = 4
"""A batch's guessed water, times its days, has at most so many times the grid's squares."""
_LONG_WAY_M = 1000
_JOINED_S, _PAID_S = 20, 120
"""Rows of a track that lie so far apart are joined by a straight line, if the later one has paid
for most of the gap or for `_PAID_S`. If not, its vessel was out of sight in between."""
_MOST_SUMS = 200_000
"""Of traffic. Each takes about a byte, and a draft must fit a message."""


class BatchId(NamedTuple):
    """A batch's place in its craft's history."""

    position: Position
    call: tuple[int, int, int]
    is_guest: bool

    @classmethod
    def of(cls, fold: Fold) -> "BatchId":
        return cls((fold.stream, fold.position), fold.call, fold.piece is None)


class OpenTally:
    def __init__(self, grid: Grid, tally: Tally) -> None:
        self._grid, self._label = grid, tally.label
        self.generation, self._rows = tally.label.generation, tally.label.rows
        self._runs = [*tally.label.positions], [*tally.label.calls]
        self.days = dict(tally.label.days)
        self._rasters = {(its.day, its.kind): OpenRaster.of(grid, its) for its in tally.rasters}
        self._beside = np.zeros(grid.size, bool)
        """The squares near the traffic of callers that say nothing."""

    @property
    def is_full(self) -> bool:
        if len(self._runs[0]) + len(self._runs[1]) > 2 * _MOST_RUNS:
            self._runs = [*united(self._runs[0])], [*united(self._runs[1])]
            if len(self._runs[0]) + len(self._runs[1]) > _MOST_RUNS:
                return True
        traffic = [its.raster.sums[:, :WATCHED] for its in self.sums()]
        may_be = sum(its.size for its in traffic) > _MOST_SUMS
        is_large = may_be and sum(map(np.count_nonzero, traffic)) > _MOST_SUMS
        return is_large or len(self._rasters) >= _MOST_RASTERS

    def label(self) -> Label:
        positions, calls = map(united, self._runs)
        days = dict(sorted(self.days.items()))
        return structs.replace(
            self._label, positions=positions, calls=calls, rows=self._rows, days=days
        )

    def tally(self, exactly: bool = False) -> Tally:
        return Tally(self.label(), tuple(its.packed(exactly) for its in self.sums()))

    def sums(self) -> list[Sums]:
        return [raster.sums() for _, raster in sorted(self._rasters.items())]

    def count(self, place: BatchId, rows: int) -> None:
        (stream, n), (*feed, number) = place.position, place.call
        news = Run(stream, 0, n, n), Run(feed[0], feed[1], number, number)
        for runs, new in zip(self._runs, news, strict=True):
            runs[-1:] = united([*runs[-1:], new])
        self._rows += rows

    def add(self, seen: model.Seen) -> None:
        ways, sails = _ways(seen)
        batch, days = seen.batch, dict[int, int]()
        kind = _kind(batch.watch)
        places, seconds = batch.x + 1j * batch.y, np.asarray(batch.seconds)
        ends, drawn = places, ways
        if batch.watch and kind < Kind.GUESSED and not seen.moves:
            ends, drawn = _kept_within(batch.watch.water, batch, ways * sails)
        for day, its in _by_day(self._grid, batch.t):
            days[day], at = int(its.sum()), its & sails
            if kind == Kind.GUESSED:
                leeway = seconds[at].sum() * np.array(
                    [1, *((1, 1) if batch.watch else seen.leeway)]
                )
                self._raster(day, kind).doubt(places[at], batch.t[at], leeway)
            self._raster(day, kind).sail(ends[at], ways[at], seconds[at], drawn[at])
        parts = [part for span in seen.added.spans for part in _days_of(self._grid, *span)]
        days = {day: 0 for day, *_ in parts} | days
        water, duty = self._watched(seen, places[sails], len(days))
        for day in () if batch.watch or seen.moves else days:
            self._raster(day, kind).watch_as_before(water[0])
        for day, from_t, until_t in parts:
            if batch.watch and kind > Kind.GUESSED:
                self._raster(day, kind).mark(water[0], model.source_number(batch.watch.source))
            self._raster(day, kind).watch(water, duty, from_t, until_t)
        for day, rows in days.items():
            had = self.days.get(day, (0, 0))
            self.days[day] = had[0] + 1, had[1] + rows

    def _raster(self, day: int, kind: Kind) -> OpenRaster:
        if (day, kind) not in self._rasters:
            self._rasters[day, kind] = OpenRaster(self._grid, day, kind)
        return self._rasters[day, kind]

    def _watched(
        self, seen: model.Seen, traffic: Places, days: int
    ) -> tuple[Cover, Floats | float]:
        if (watch := seen.batch.watch) is None:
            if len(at := self._guessed_water(seen, traffic)) * days > _MOST_GRIDS * self._grid.size:
                at = np.unique(self._grid.squares(traffic)[0])
            return (at, np.ones(len(at))), 1
        if isinstance(watch.water, Squares):
            centres, seconds = seen.added.squares or (np.zeros(0, complex), np.zeros(0))
            shares = seconds / max(watch.seconds, 1e-9)
            return _of_squares(self._grid, centres[shares > 0], shares[shares > 0])
        return grids.watched(self._grid, watch.water), 1

    def _guessed_water(self, seen: model.Seen, traffic: Places) -> Ints:
        """As on the map, a box too large for one sensor is watched only near its traffic."""
        grid, batch, (west, south, east, north) = self._grid, seen.batch, seen.added.box
        if seen.moves:
            return grid.within(batch.x.min(), batch.y.min(), batch.x.max(), batch.y.max())[0]
        at, _ = grid.within(west, south, east - 1, north - 1)
        if max(east - west, north - south) <= model.SIGHT_M:
            return at
        steps = np.arange(-SQUARE_M, SQUARE_M + 1, min(grid.square_m, SQUARE_M))
        near, _ = grid.squares((traffic[:, None] + (steps + 1j * steps[:, None]).ravel()).ravel())
        self._beside[near] = True
        return at[self._beside[at]]


def _ways(seen: model.Seen) -> tuple[Places, NDArray[np.bool_]]:
    """What each row's vessel has sailed in its seconds, and whether it was under way."""
    batch, seconds = seen.batch, np.asarray(seen.batch.seconds)
    velocity = batch.vx + 1j * batch.vy
    ways, sails = velocity * seconds, seen.is_traffic & (abs(velocity) >= KNOT_M_S)
    if batch.track is None or seen.earlier is None:
        return ways, sails
    gap_s, x, y, vx, vy = seen.earlier.T
    way, was = batch.x - x + 1j * (batch.y - y), vx + 1j * vy
    is_joined = (gap_s >= _JOINED_S) & (seconds >= 0.9 * np.minimum(gap_s, _PAID_S))
    # A track takes in a jump of some hundred metres, which its velocities must also explain.
    off_m = abs(way - (was + velocity) / 2 * gap_s)
    is_joined &= off_m < np.maximum(abs(was), abs(velocity)) * gap_s + model.NOISE_M
    return np.where(is_joined, way, ways), np.where(is_joined, abs(way) >= KNOT_M_S * gap_s, sails)


def _kept_within(water: Water, batch: Batch, ways: Places) -> tuple[Places, Places]:
    """Where each way is drawn: its end, and its course. If it has over half of the line on which
    it crosses the water, its vessel was seen twice at most, and it is spread over that line."""
    ends, drawn = batch.x + 1j * batch.y, ways.copy()
    if isinstance(water, Squares) or not (long := abs(ways) > _LONG_WAY_M).any():
        return ends, drawn
    shape, z = grids.shape_of(water), ends[long, None] + ways[long, None] * (-2, 2)
    lines = shapely.intersection(shapely.linestrings(z.real, z.imag), shape)
    for row, line in zip(np.flatnonzero(long), lines, strict=True):
        if line.geom_type == "LineString" and 0 < line.length < 2 * abs(ways[row]):
            along = (shapely.get_coordinates(line) @ (1, 1j) - ends[row]) / ways[row]
            ends[row] += along.real.max() * ways[row]
            drawn[row] *= np.ptp(along.real)
    return ends, drawn


def _days_of(grid: Grid, from_t: float, until_t: float) -> Iterator[tuple[int, float, float]]:
    for day in range(grid.day(max(from_t, 0)), grid.day(until_t) + 1):
        part = max(from_t, grid.start(day)), min(until_t, grid.start(day + 1))
        if part[0] < part[1]:
            yield day, *part


def _kind(watch: Watch | None) -> Kind:
    if watch is None or watch.source.startswith("guessed"):
        return Kind.GUESSED
    if model.is_file(model.source_number(watch.source)):
        return Kind.FILED_AIS if watch.ais else Kind.FILED_RADAR
    return Kind.AIS if watch.ais else Kind.RADAR


def _by_day(grid: Grid, t: Floats) -> Iterator[tuple[int, NDArray[np.bool_]]]:
    left = np.ones(len(t), bool)
    while left.any():
        day = grid.day(first_t := float(t[left].min()))
        its = left & ((t < grid.start(day + 1)) | (t == first_t))
        yield day, its
        left = left & ~its


def _of_squares(grid: Grid, centres: Places, shares: Floats) -> tuple[Cover, Floats]:
    """The water, and the share of the time for which each of its squares was watched."""
    across = max(int(SQUARE_M // grid.square_m), 1)
    steps = SQUARE_M * ((np.arange(across) + 0.5) / across - 0.5)
    at, inside = grid.squares((centres[:, None] + (steps + 1j * steps[:, None]).ravel()).ravel())
    at, number = np.unique(at, return_inverse=True)
    part = (SQUARE_M / across / grid.square_m) ** 2
    count = np.bincount(number, minlength=len(at))
    duty = np.bincount(number, shares.repeat(across**2)[inside], len(at)) / count
    return (at, part * count.astype(float)), duty
