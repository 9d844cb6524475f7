"""A tally that still takes batches, and what each of them adds to it."""

import math
from collections.abc import Iterator
from typing import NamedTuple

import numpy as np
from msgspec import structs
from numpy.typing import NDArray

from wakemap import model
from wakemap.area import KNOT_M_S, Floats
from wakemap.batch import SQUARE_M, Batch, Squares, Watch
from wakemap.history import grid as grids
from wakemap.history.grid import Cover, Grid, Places
from wakemap.history.rasters import Kind, OpenRaster
from wakemap.history.tally import Label, Position, Run, Tally, united
from wakemap.replication import Fold

_MOST_RASTERS, _MOST_RUNS, _MOST_TRACKS = 8, 2048, 8192
_JOINED_S, _PAID_S, _FASTEST_M_S = (20, 600), 120, 50
"""Reports that lie so far apart are joined by a straight line, if the later one has paid for most
of the gap or for `_PAID_S`. If not, the learner has found its vessel out of sight in between."""


class BatchId(NamedTuple):
    """A batch's place in its craft's history."""

    position: Position
    call: tuple[int, int, int]
    is_guest: bool

    @classmethod
    def of(cls, fold: Fold) -> "BatchId":
        return cls((fold.stream, fold.position), fold.call, fold.piece is None)


class Tracks:
    def __init__(self) -> None:
        self._tracks: dict[int, tuple[float, complex]] = {}
        """The time and place of each one's last row."""

    def ways(self, seen: model.Seen) -> tuple[Places, NDArray[np.bool_]]:
        """What each row's vessel has sailed in its seconds, and whether it was under way."""
        batch, seconds = seen.batch, np.asarray(seen.batch.seconds)
        velocities = batch.vx + 1j * batch.vy
        ways, sails = velocities * seconds, seen.is_traffic & (abs(velocities) >= KNOT_M_S)
        if batch.track is None:
            return ways, sails
        reports = zip(batch.t.tolist(), (batch.x + 1j * batch.y).tolist(), strict=True)
        tracks = zip(batch.track.tolist(), reports, strict=True)
        if len(self._tracks) > _MOST_TRACKS:
            self._tracks = dict([*self._tracks.items()][_MOST_TRACKS // 2 :])
        if seconds.max(initial=0) < 0.9 * _JOINED_S[0]:
            self._tracks.update(tracks)
            return ways, sails
        for row, (track, (t, place)) in enumerate(tracks):
            then, there = self._tracks.pop(track, (math.inf, 0))
            self._tracks[track], gap_s = (t, place), t - then
            is_paid = _JOINED_S[0] <= gap_s <= _JOINED_S[1] and seconds[row] >= 0.9 * min(
                gap_s, _PAID_S
            )
            if is_paid and abs(way := place - there) < _FASTEST_M_S * gap_s:
                ways[row], sails[row] = way, abs(way) >= KNOT_M_S * gap_s
        return ways, sails


class OpenTally:
    def __init__(self, grid: Grid, tally: Tally) -> None:
        self._grid, self._label = grid, tally.label
        self.generation, self._rows = tally.label.generation, tally.label.rows
        self._runs = [*tally.label.positions], [*tally.label.calls]
        self.days = dict(tally.label.days)
        self._rasters = {(its.day, its.kind): OpenRaster.of(grid, its) for its in tally.rasters}
        self._box: NDArray[np.float64] | None = None
        self._guessed_t = -math.inf

    @property
    def is_full(self) -> bool:
        if len(self._runs[0]) + len(self._runs[1]) > 2 * _MOST_RUNS:
            self._runs = [*united(self._runs[0])], [*united(self._runs[1])]
            if len(self._runs[0]) + len(self._runs[1]) > _MOST_RUNS:
                return True
        return len(self._rasters) >= _MOST_RASTERS

    def label(self) -> Label:
        positions, calls = map(united, self._runs)
        days = dict(sorted(self.days.items()))
        return structs.replace(
            self._label, positions=positions, calls=calls, rows=self._rows, days=days
        )

    def tally(self, exactly: bool = False) -> Tally:
        rasters = (raster.packed(exactly) for _, raster in sorted(self._rasters.items()))
        return Tally(self.label(), tuple(rasters))

    def count(self, place: BatchId, rows: int) -> None:
        (stream, n), (*feed, number) = place.position, place.call
        news = Run(stream, 0, n, n), Run(feed[0], feed[1], number, number)
        for runs, new in zip(self._runs, news, strict=True):
            runs[-1:] = united([*runs[-1:], new])
        self._rows += rows

    def add(self, seen: model.Seen, tracks: Tracks) -> None:
        ways, sails = tracks.ways(seen)
        batch, days = seen.batch, dict[int, int]()
        kind = _kind(batch.watch)
        places, seconds = batch.x + 1j * batch.y, np.asarray(batch.seconds)
        for day, its in _by_day(self._grid, batch.t):
            days[day], at = int(its.sum()), its & sails
            if kind == Kind.GUESSED:
                leeway = seconds[at].sum() * np.array(
                    [1, *((1, 1) if batch.watch else seen.leeway)]
                )
                self._raster(day, kind).doubt(places[at], batch.t[at], leeway)
            self._raster(day, kind).sail(places[at], ways[at], seconds[at])
        water, duty, spans = self._watched(seen)
        for from_t, until_t in spans:
            for day in range(self._grid.day(max(from_t, 0)), self._grid.day(until_t) + 1):
                part = max(from_t, self._grid.start(day)), min(until_t, self._grid.start(day + 1))
                if part[0] < part[1]:
                    days.setdefault(day, 0)
                    if not (batch.watch or seen.moves):
                        self._raster(day, kind).watch_as_before(water[0])
                    self._raster(day, kind).watch(water, duty, *part)
        for day, rows in days.items():
            had = self.days.get(day, (0, 0))
            self.days[day] = had[0] + 1, had[1] + rows

    def _raster(self, day: int, kind: Kind) -> OpenRaster:
        if (day, kind) not in self._rasters:
            self._rasters[day, kind] = OpenRaster(self._grid, day, kind)
        return self._rasters[day, kind]

    def _watched(
        self, seen: model.Seen
    ) -> tuple[Cover, Floats | float, tuple[tuple[float, float], ...]]:
        batch, (spans, squares) = seen.batch, seen.added
        if batch.watch is None:
            return self._guessed_water(batch, seen.moves), 1, self._guessed_spans(batch, spans)
        if isinstance(water := batch.watch.water, Squares):
            centres, seconds = squares or (np.zeros(0, complex), np.zeros(0))
            shares = seconds / max(batch.watch.seconds, 1e-9)
            return *_of_squares(self._grid, centres[shares > 0], shares[shares > 0]), spans
        return grids.watched(self._grid, water), 1, spans

    def _guessed_water(self, batch: Batch, moves: bool) -> Cover:
        """The box around its rows. If its sensor stands still, that is around all so far."""
        box = np.array([-batch.x.min(), -batch.y.min(), batch.x.max(), batch.y.max()])
        self._box = box = box if moves or self._box is None else np.maximum(box, self._box)
        at, _ = self._grid.within(*(box * (-1, -1, 1, 1)))
        return at, np.ones(len(at))

    def _guessed_spans(
        self, batch: Batch, spans: tuple[tuple[float, float], ...]
    ) -> tuple[tuple[float, float], ...]:
        """The learner's leave out the time that another sensor of the craft has watched too."""
        first_t, last_t = batch.t.min() - np.asarray(batch.seconds).min(), float(batch.t.max())
        own = max(float(first_t), self._guessed_t), last_t
        self._guessed_t = max(self._guessed_t, last_t)
        return (own,) if own[1] - own[0] > 2 * sum(b - a for a, b in spans) else spans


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
