"""Sums the saved rows' weights and velocities, to hold the published statistics against them.

It shares no code with the model, and follows the definition in docs/statistics.md. Rows without a
track id are weighed by the learner's tracker. Of those, a body states the sums that it was given,
and its cells are held against that.
"""

import math
from collections import defaultdict
from dataclasses import dataclass, field, replace

import numpy as np
import shapely
from numpy.typing import NDArray

from wakemap.area import KNOT_M_S, Floats
from wakemap.batch import SQUARE_M, Batch, Disc, Polygon, Watch
from wakemap.model import Totals

WEIGHT_ROUNDING = 2 ** (1 / 128) - 1
VELOCITY_ROUNDING_M_S = 1 / 128
_LEAST_S, _MOST_S, _GAP_S, _FIRST_S = 0.02, 120.0, 600.0, 1.0
_NOISE_M, _JITTER_S, _BREAK_S, _MISSED_SCANS, _PAUSE_S = 20.0, 0.9, 10.0, 7, 30.0
_POOLED_ROWS, _FIRST_SCANS = 32, 8
_NAMES = "seconds", "seconds times vx", "seconds times vy"


def _zeros() -> Floats:
    return np.zeros(3)


@dataclass(frozen=True)
class Expected:
    """Each array is of seconds, and of seconds times vx and vy. These add up."""

    tracked: Floats = field(default_factory=_zeros)
    size: Floats = field(default_factory=_zeros)
    """The same of the velocities' absolute values, which scales the rounding."""
    slack: Floats = field(default_factory=_zeros)
    """What batches in doubt and learners that lost their tracks may have changed."""
    untracked_rows: int = 0
    untracked_speed_m_s: float = 0
    """Their greatest."""
    roundings: int = 1

    def __add__(self, other: "Expected") -> "Expected":
        return Expected(
            self.tracked + other.tracked,
            self.size + other.size,
            self.slack + other.slack,
            self.untracked_rows + other.untracked_rows,
            max(self.untracked_speed_m_s, other.untracked_speed_m_s),
            max(self.roundings, other.roundings),
        )

    def problems(self, totals: Totals) -> list[str]:
        """What is wrong with the totals of the settled bodies."""
        stated, rows = np.array(totals.untracked), self.untracked_rows
        problems = []
        if not _LEAST_S * rows - self.slack[0] <= stated[0] <= _MOST_S * rows + self.slack[0]:
            problems.append(f"gives {stated[0]:.0f} seconds to {rows} rows without a track id")
        size = self.size + stated[0] * np.array([1, *[self.untracked_speed_m_s] * 2])
        rounding = WEIGHT_ROUNDING * size + VELOCITY_ROUNDING_M_S * size[0] * np.array([0, 1, 1])
        allowed = self.slack + self.roundings * rounding
        for name, held, due, most in zip(
            _NAMES, totals.cells, self.tracked + stated, allowed, strict=True
        ):
            if not abs(held - due) <= most + 1e-6:
                problems.append(f"holds {held:.1f} {name}; the rows have {due:.1f} +- {most:.1f}")
        return problems


class _Track:
    """The stretches of time (start, end] that its rows have paid for."""

    def __init__(self) -> None:
        self.paid: list[list[float]] = []
        self._newest = -math.inf, 0j

    def most_s(self, t: float, place: complex, speed: float, else_s: float) -> float:
        """What the next row may pay: `else_s`, or its time under way if that is longer."""
        newest_t, there = self._newest
        if t > newest_t:
            self._newest = t, place
        is_long = else_s < t - newest_t <= _GAP_S and speed >= KNOT_M_S
        return max(abs(place - there) / speed, else_s) if is_long else else_s

    def weigh(self, t: float, resumed_t: float, until_t: float, most_s: float) -> float:
        """Zero if the time is paid for. NaN if no row is near: `backdate` must then follow."""
        if any(start < t <= end or start == t == end for start, end in self.paid):
            return 0
        before = max((end for _, end in self.paid if end < t), default=-math.inf)
        after = min((start for start, _ in self.paid if start >= t), default=math.inf)
        if t - before <= _GAP_S and before >= resumed_t:
            start, end = max(before, t - most_s), t
        else:
            start, end = t, min(after, t + most_s) if after <= min(t + _GAP_S, until_t) else t
        touching = [each for each in self.paid if each[1] == start or each[0] == end]
        self.paid = [each for each in self.paid if each not in touching]
        self.paid.append([min(sum(touching, [start])), max(sum(touching, [end]))])
        return end - start or math.nan

    def backdate(self, t: float, seconds: float) -> None:
        for each in self.paid:
            if each[0] == t:
                each[0] = t - seconds


class _Sensor:
    """One source of a craft: what it has said that it watched, or else when it had rows."""

    def __init__(self) -> None:
        self.tracks: defaultdict[int, _Track] = defaultdict(_Track)
        self._watched: list[tuple[float, float]] = []
        self._last: Watch | None = None
        self._latest_t = math.nan
        self._breaks: list[tuple[float, float]] = []

    def admit(self, batch: Batch, usual_s: float) -> tuple[Batch, Floats]:
        """The rows in its water, and for each the first and last time that it may pay for."""
        if (watch := batch.watch) is None:
            if batch.t.min() - self._latest_t > _BREAK_S:
                self._breaks.append((self._latest_t, batch.t.min()))
            self._latest_t = np.fmax(self._latest_t, batch.t.max())
            return batch, np.full((len(batch), 2), (-math.inf, math.inf))
        batch, last, self._last = batch[self._holds(watch, batch)], self._last, watch
        if watch.seconds:
            start, end = watch.t - watch.seconds, watch.t
            near = [
                (a, b) for a, b in self._watched if a - _JITTER_S < end and start < b + _JITTER_S
            ]
            self._watched = [each for each in self._watched if each not in near]
            self._watched.append((min(sum(near, (start,))), max(sum(near, (end,)))))
        limits = np.full((len(batch), 2), (-math.inf, math.inf))
        for start, end in self._watched:
            limits[(batch.t > start + 1e-6) & (batch.t <= end + 1e-6)] = start, end
        if last and last.water != watch.water and not watch.ais:
            scan_s = max(usual_s, min(watch.seconds, _PAUSE_S))
            t = batch.t[:, None]
            limits = limits.clip(t - _MISSED_SCANS * scan_s, t + _MISSED_SCANS * scan_s)
        return batch, limits

    def may_have_failed(self, start: float, end: float, usual_s: float) -> bool:
        """Whether it said nothing, and had a break in this time that may pass for an outage."""
        return any(a < end and start < b and b - a > 3 * usual_s for a, b in self._breaks)

    def _holds(self, watch: Watch, batch: Batch) -> NDArray[np.bool_]:
        water, last, z = watch.water, self._last, batch.x + 1j * batch.y
        if isinstance(water, Polygon):
            shape = shapely.Polygon(zip(water.x, water.y, strict=True))
            return np.asarray(shapely.dwithin(shape, shapely.points(batch.x, batch.y), _NOISE_M))
        if not isinstance(water, Disc):
            return np.isin(
                batch.x // SQUARE_M + 1j * (batch.y // SQUARE_M),
                water.column + 1j * np.array(water.row),
            )
        centres = [np.full(len(z), complex(water.x, water.y))]
        if (
            last
            and isinstance(last.water, Disc)
            and 0 < watch.t - last.t < watch.seconds + _JITTER_S
        ):
            way = complex(last.water.x, last.water.y), complex(water.x, water.y)
            centres.append(np.asarray(np.interp(batch.t, (last.t, watch.t), way)))
        return np.asarray(np.abs(z - centres).min(axis=0) <= water.range_m + _NOISE_M)


@dataclass
class _Stream:
    n: int = 0
    sensors: defaultdict[str, _Sensor] = field(default_factory=lambda: defaultdict(_Sensor))
    usual_s: float = _FIRST_S
    expected: Expected = field(default_factory=Expected)
    in_sight: Floats = field(default_factory=_zeros)
    """The most that one row of every track in sight at once has weighed, as `Expected.size`."""
    pool: tuple[str, Floats] = field(default_factory=lambda: ("", _zeros()))
    """The last source that had gaps, and the faded sums of their powers."""
    first_t: float = math.nan
    given: dict[_Track, float] | None = field(default_factory=dict)
    """To each first row, during the first scans."""

    def first_s(self, gaps_s: Floats, watch: Watch | None) -> tuple[float, float]:
        """The weight of a first row in a batch of these gaps, and what earlier ones are due."""
        source = watch.source if watch else ""
        sums = self.pool[1] * math.exp(-len(gaps_s) / _POOLED_ROWS) * (source == self.pool[0])
        self.pool = source, sums + np.vander(gaps_s, 3, increasing=True).sum(axis=0)
        mean_s, by_length_s = (self.pool[1][1:] / self.pool[1][:2]).tolist()
        self.usual_s, both_ends_s = float(gaps_s.mean()), min(by_length_s, 2 * mean_s)
        return (both_ends_s, both_ends_s) if watch and not watch.ais else (self.usual_s, mean_s)

    def lacking_s(self, track: _Track, gap_s: float, first_s: float, due_s: float) -> float:
        """What a row pays for its track's first. The gap of that one is NaN."""
        if self.given is not None and math.isnan(gap_s):
            self.given[track] = first_s
        elif self.given and gap_s and track in self.given:
            self.given[track] += (lacking_s := max(due_s - self.given[track], 0))
            return lacking_s
        return 0


class RowSums:
    """Give it each stream's saved batches in their order."""

    def __init__(self) -> None:
        self._streams: defaultdict[str, _Stream] = defaultdict(_Stream)
        self._doubtful = _zeros()

    def add(self, stream: str, n: int, batch: Batch) -> None:
        own = self._streams[stream]
        if n <= own.n:
            raise ValueError(f"batch {n} of {stream} comes after batch {own.n}")
        own.n, sensor = n, own.sensors[batch.watch.source if batch.watch else ""]
        batch, limits = sensor.admit(batch, own.usual_s)
        if not len(batch):
            return
        motion = np.array([np.ones(len(batch)), batch.vx, batch.vy])
        if batch.track is None:
            # A body states their sums in whole seconds and metres.
            own.expected += Expected(
                slack=np.full(3, 0.5 * (not own.expected.untracked_rows)),
                untracked_rows=len(batch),
                untracked_speed_m_s=float(np.abs(motion[1:]).max()),
            )
            return
        gaps, times, tracks = np.zeros(len(batch)), batch.t.tolist(), batch.track.tolist()
        scan_s = batch.watch.seconds if batch.watch else 0
        most_s = scan_s if _MOST_S < scan_s <= _GAP_S else _MOST_S
        order = sorted(range(len(batch)), key=times.__getitem__)
        last_t = {tracks[row]: times[row] for row in order}
        places, speeds = batch.x + 1j * batch.y, np.sqrt(batch.vx**2 + batch.vy**2)
        for row in order:
            track, (resumed_t, until_t) = sensor.tracks[tracks[row]], limits[row]
            own_s = track.most_s(times[row], places[row], speeds[row], most_s)
            until_t = until_t if times[row] == last_t[tracks[row]] else 0
            gaps[row] = track.weigh(times[row], resumed_t, until_t, own_s)
        seconds = gaps.clip(_LEAST_S)
        # A row whose gap may have been an outage weighs that gap, or else as a first row does.
        spans = zip((batch.t - np.nan_to_num(seconds)).tolist(), times, strict=True)
        broke = np.array([sensor.may_have_failed(*span, own.usual_s) for span in spans])
        others = (gaps > 0) & ~broke
        first_s, else_s, due_s = own.usual_s, own.usual_s, 0.0
        if others.any():
            else_s, _ = replace(own).first_s(seconds[others].clip(max=most_s), batch.watch)
        if (gaps > 0).any():
            first_s, due_s = own.first_s(seconds[gaps > 0].clip(max=most_s), batch.watch)
        for row, key in enumerate(tracks):
            seconds[row] += own.lacking_s(sensor.tracks[key], gaps[row], first_s, due_s)
        own.first_t = min(times) if math.isnan(own.first_t) else own.first_t
        if 0 < _FIRST_SCANS * due_s < np.abs(batch.t - own.first_t).max():
            own.given = None
        for row in np.flatnonzero(np.isnan(gaps)).tolist():
            seconds[row] = first_s
            sensor.tracks[tracks[row]].backdate(times[row], own.usual_s)
        size = np.abs(motion) @ seconds
        half_s = (else_s - seconds) * (broke | np.isnan(gaps)) / 2
        own.expected += Expected(motion @ (seconds + half_s), size, np.abs(motion) @ np.abs(half_s))
        # A learner that loses its tracks misweighs one row of each that goes on.
        at_stake = np.abs(motion) @ np.maximum(seconds, _FIRST_S / 2)
        own.in_sight = np.maximum(own.in_sight, at_stake * max(own.usual_s, 1))

    def doubt(self, batch: Batch) -> None:
        """Of a batch that may have been counted, or not."""
        usual_s = max((own.usual_s for own in self._streams.values()), default=_FIRST_S)
        seconds = _FIRST_S + usual_s
        self._doubtful += seconds * np.abs([np.ones(len(batch)), batch.vx, batch.vy]).sum(axis=1)

    def expected(self, resumes: int = 0) -> Expected:
        """`resumes` is how often each stream's learner may have gone on from a fine body."""
        total = Expected(slack=self._doubtful, roundings=1 + resumes)
        for own in self._streams.values():
            total += own.expected + Expected(slack=resumes * own.in_sight)
        return total
