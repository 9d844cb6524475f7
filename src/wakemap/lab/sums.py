"""Sums the saved rows' weights and velocities, to hold the published statistics against them.

Two things are held. To show that each batch counts once, it weighs the rows by the rules of
journal/details/statistics.md, with none of the model's code. That cannot show a wrong rule, so the
total must also lie within the bounds of `vessel_time`, which knows no such rule.

Rows without a track id are weighed by the learner's tracker. Of those, a body states the sums that
it was given, and its cells are held against that.
"""

import math
from collections import defaultdict
from dataclasses import dataclass, field, replace
from itertools import pairwise

import numpy as np
import shapely
from numpy.typing import NDArray

from wakemap.area import KNOT_M_S, Floats
from wakemap.batch import SQUARE_M, Batch, Disc, Polygon, Watch, Water
from wakemap.lab.vessel_time import VesselTime
from wakemap.model import Totals

WEIGHT_ROUNDING = 2 ** (1 / 128) - 1
VELOCITY_ROUNDING_M_S = 1 / 128
_LEAST_S, _MOST_S, _GAP_S, _FIRST_S = 0.002, 120.0, 600.0, 1.0
_NOISE_M, _JITTER_S, _BREAK_S, _MISSED_SCANS = 20.0, 0.9, 10.0, 7
_POOLED_ROWS, _FIRST_SCANS, _SCAN_S, _FULL_SCAN, _UNSAID_S = 32, 8, 5.0, 5, 300.0
_PAUSE_S, _COMPARED, _AT_RANDOM, _SELDOM_S = 30.0, 256, 0.42, 10
_NAMES = "seconds", "seconds times vx", "seconds times vy"

_Span = tuple[float, float]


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
    slow_s: float = 0
    """What the untracked rows of slow scans may weigh beyond the usual most."""
    possible_s: Floats = field(default_factory=lambda: np.zeros(2))
    """The least and the most vessel time that the tracked rows allow, less that of `tracked`."""

    def __add__(self, other: "Expected") -> "Expected":
        return Expected(
            self.tracked + other.tracked,
            self.size + other.size,
            self.slack + other.slack,
            self.untracked_rows + other.untracked_rows,
            max(self.untracked_speed_m_s, other.untracked_speed_m_s),
            max(self.roundings, other.roundings),
            self.slow_s + other.slow_s,
            self.possible_s + other.possible_s,
        )

    def problems(self, totals: Totals) -> list[str]:
        """What is wrong with the totals of the settled bodies."""
        stated, rows = np.array(totals.untracked), self.untracked_rows
        problems = []
        most_s = _MOST_S * rows + self.slow_s
        if not _LEAST_S * rows - self.slack[0] <= stated[0] <= most_s + self.slack[0]:
            problems.append(f"gives {stated[0]:.0f} seconds to {rows} rows without a track id")
        size = self.size + stated[0] * np.array([1, *[self.untracked_speed_m_s] * 2])
        rounding = WEIGHT_ROUNDING * size + VELOCITY_ROUNDING_M_S * size[0] * np.array([0, 1, 1])
        allowed = self.slack + self.roundings * rounding
        for name, held, due, most in zip(
            _NAMES, totals.cells, self.tracked + stated, allowed, strict=True
        ):
            if not abs(held - due) <= most + 1e-6:
                problems.append(f"holds {held:.1f} {name}; the rows have {due:.1f} +- {most:.1f}")
        least_s, most_s = self.tracked[0] + stated[0] + self.possible_s
        if not least_s - allowed[0] <= (held_s := totals.cells[0]) <= most_s + allowed[0] + 1e-6:
            problems.append(
                f"holds {held_s:.0f} seconds; the rows allow {least_s:.0f} to {most_s:.0f}"
            )
        return problems


class _Track:
    """The stretches of time (start, end] that its rows have paid for."""

    def __init__(self) -> None:
        self.paid: list[list[float]] = []
        self._newest, self.gap_s = (-math.inf, 0j), 0.0

    def most_s(self, t: float, place: complex, speed: float, else_s: float) -> float:
        """What the next row may pay: `else_s`, or its time under way if that is longer."""
        newest_t, there = self._newest
        if t > newest_t:
            self._newest = t, place
        is_long = else_s < t - newest_t <= _GAP_S and speed >= KNOT_M_S
        return max(abs(place - there) / speed, else_s) if is_long else else_s

    def wait_s(self, t: float) -> float:
        return t - max((end for _, end in self.paid), default=-math.inf)

    def weigh(
        self,
        t: float,
        came_t: float,
        until_t: float,
        most_s: float,
        watched: list[_Span],
        end_t: float,
    ) -> float:
        """Zero if the time is paid for. NaN if no row is near: `backdate` must then follow."""
        if any(start < t <= end or start == t == end for start, end in self.paid):
            return 0
        before = max((end for _, end in self.paid if end < t), default=-math.inf)
        after = min((start for start, _ in self.paid if start >= t), default=math.inf)
        if t - before <= _GAP_S and before >= came_t:
            parts = [(since_t := max(before, t - most_s), t)]
            if any(a + 1e-6 < t <= b + 1e-6 for a, b in watched):
                parts = [(max(a, since_t), min(b, t)) for a, b in watched if a < t and since_t < b]
            if t < after <= min(until_t, end_t + _JITTER_S, t + most_s):
                parts.append((t, after))
        else:
            parts = [(t, min(after, t + most_s) if after <= min(t + _GAP_S, until_t) else t)]
        for start, end in parts:
            touching = [each for each in self.paid if each[1] == start or each[0] == end]
            self.paid = [each for each in self.paid if each not in touching]
            self.paid.append([min(sum(touching, [start])), max(sum(touching, [end]))])
        return sum(end - start for start, end in parts) or math.nan

    def backdate(self, t: float, seconds: float) -> None:
        for each in self.paid:
            if each[0] == t:
                each[0] = t - seconds


@dataclass
class _Pace:
    """Of one source's vessels under way."""

    gap_s: float = 0
    again_s: float = _FIRST_S
    look_s: float = 0
    shown_s: float = _FIRST_S
    shown_t: float = -math.inf
    pool: Floats = field(default_factory=_zeros)
    """The faded sums of the gaps' powers."""
    pairs: Floats = field(default_factory=lambda: np.zeros(4))
    """Of successive gaps: their number, their unevenness, their seconds and their passes."""
    first_t: float = math.nan
    given: dict[_Track, float] | None = field(default_factory=dict)
    """To each first row, during the first scans."""

    @property
    def usual_s(self) -> float:
        return max(self.gap_s, self.look_s) or _FIRST_S

    def look(self, times: list[float], tracks: list[int], watch: Watch | None) -> None:
        if (end_t := watch.t if watch else max(times)) == self.shown_t:
            return
        scans: list[list[tuple[float, int]]] = []
        for row in sorted(zip(times, tracks, strict=True)):
            if not scans or row[0] - scans[-1][-1][0] > _SCAN_S:
                scans.append([])
            scans[-1].append(row)
        if len(times) < 1.5 * len(scans) and end_t - min(times) > _PAUSE_S:
            return
        apart_s = [later[0][0] - scan[0][0] for scan, later in pairwise(scans)]
        shown_s = min([watch.seconds if watch else min(times) - self.shown_t, *apart_s])
        if not watch and not (len(times) > len(scans) and _SCAN_S < shown_s <= _UNSAID_S):
            shown_s = 0
        for scan in scans:
            if scan[-1][0] - scan[0][0] > _SCAN_S or len({key for _, key in scan}) < len(scan):
                shown_s = 0
        if watch and not (watch.ais or self.gap_s or shown_s) and len(set(tracks)) == len(tracks):
            shown_s = watch.seconds * (watch.seconds <= _PAUSE_S)
        is_plain = (min(times) == end_t and shown_s <= _PAUSE_S) or 2 < len(scans) <= len(times) / 2
        is_sure = is_plain and len(times) >= _FULL_SCAN and not self.gap_s
        self.look_s = shown_s if is_sure else min(shown_s, self.shown_s)
        self.shown_s, self.shown_t = shown_s, end_t

    def compare(self, tracks: list[_Track], gaps_s: Floats) -> None:
        more = []
        for track, gap_s in zip(tracks, gaps_s.tolist(), strict=True):
            if track.gap_s:
                more.append((1, abs(gap_s - track.gap_s) / (gap_s + track.gap_s), gap_s, 0))
            track.gap_s = gap_s
        self.pairs = self.pairs * math.exp(-len(more) / _COMPARED) + np.sum(more, axis=0)
        self.pairs[3] += len(tracks) - len(more)

    def first_s(self, gaps_s: Floats, watch: Watch | None) -> tuple[float, float]:
        """The weight of a first row in a batch of these gaps, and what earlier ones are due."""
        if not len(gaps_s):
            return self.usual_s, 0
        powers = np.vander(gaps_s, 3, increasing=True).sum(axis=0)
        self.pool = self.pool * math.exp(-len(gaps_s) / _POOLED_ROWS) + powers
        mean_s, by_length_s = (self.pool[1:] / self.pool[:2]).tolist()
        self.gap_s, both_ends_s = float(gaps_s.mean()), min(by_length_s, 2 * mean_s)
        self.look_s, self.shown_s = min(self.look_s, *gaps_s), min(self.shown_s, *gaps_s)
        count, uneven, paid_s, passes = self.pairs.tolist()
        if count >= _POOLED_ROWS and min(uneven / _AT_RANDOM, paid_s / _SELDOM_S) > count:
            both_ends_s = max(both_ends_s, 2 * paid_s / max(count - passes, 0.6 * count))
            return both_ends_s, both_ends_s
        return (both_ends_s, both_ends_s) if watch and not watch.ais else (self.gap_s, mean_s)

    def lacking_s(self, track: _Track, gap_s: float, first_s: float, due_s: float) -> float:
        """What a row pays for its track's first. The gap of that one is NaN."""
        if self.given is not None and math.isnan(gap_s):
            self.given[track] = first_s
        elif self.given and gap_s and track in self.given:
            self.given[track] += (lacking_s := max(due_s - self.given[track], 0))
            return lacking_s
        return 0


class _Sensor:
    """One source of a craft: what it has said that it watched, or else when it had rows."""

    def __init__(self) -> None:
        self.tracks: defaultdict[int, _Track] = defaultdict(_Track)
        self.pace, self.vessel_time = _Pace(), VesselTime()
        self.watched: list[_Span] = []
        self._last: Watch | None = None
        self._latest_t = math.nan
        self._breaks: list[tuple[float, float]] = []

    def admit(self, batch: Batch) -> tuple[Batch, Floats]:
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
                (a, b) for a, b in self.watched if a - _JITTER_S < end and start < b + _JITTER_S
            ]
            self.watched = [each for each in self.watched if each not in near]
            self.watched.append((min(sum(near, (start,))), max(sum(near, (end,)))))
        came_t, until_t = np.full((len(batch), 2), (-math.inf, math.inf)).T
        for start, end in self.watched:
            until_t[(batch.t > start + 1e-6) & (batch.t <= end + 1e-6)] = end
        z, velocity = batch.x + 1j * batch.y, batch.vx + 1j * batch.vy
        missed_s = _MISSED_SCANS * self.pace.again_s
        if last and last.water != watch.water and not watch.ais:
            missed_s = max(missed_s, _MISSED_SCANS * min(watch.seconds, _PAUSE_S))
            came_t[~_within(last.water, z - velocity * (watch.t - last.t))] = (
                watch.t - watch.seconds + 1e-3
            )
            came_t, until_t = came_t.clip(batch.t - missed_s), until_t.clip(max=batch.t + missed_s)
        elif not watch.ais:
            came_t = np.where(
                _within(watch.water, z - velocity * missed_s), came_t, batch.t - missed_s
            )
        return batch, np.column_stack([came_t, until_t])

    def may_have_failed(self, start: float, end: float, usual_s: float) -> bool:
        """Whether it said nothing, and had a break in this time that may pass for an outage."""
        return any(a < end and start < b and b - a > 3 * usual_s for a, b in self._breaks)

    def _holds(self, watch: Watch, batch: Batch) -> NDArray[np.bool_]:
        water, last, z = watch.water, self._last, batch.x + 1j * batch.y
        if not isinstance(water, Disc):
            return _within(water, z, _NOISE_M)
        centres = [np.full(len(z), complex(water.x, water.y))]
        if (
            last
            and isinstance(last.water, Disc)
            and 0 < watch.t - last.t < watch.seconds + _JITTER_S
        ):
            way = complex(last.water.x, last.water.y), complex(water.x, water.y)
            centres.append(np.asarray(np.interp(batch.t, (last.t, watch.t), way)))
        return np.asarray(np.abs(z - centres).min(axis=0) <= water.range_m + _NOISE_M)


def _within(water: Water, z: NDArray[np.inexact], noise_m: float = 0) -> NDArray[np.bool_]:
    if isinstance(water, Disc):
        return np.asarray(np.abs(z - complex(water.x, water.y)) <= water.range_m + noise_m)
    if isinstance(water, Polygon):
        shape = shapely.Polygon(zip(water.x, water.y, strict=True))
        return np.asarray(shapely.dwithin(shape, shapely.points(z.real, z.imag), noise_m))
    return np.isin(
        z.real // SQUARE_M + 1j * (z.imag // SQUARE_M), water.column + 1j * np.array(water.row)
    )


@dataclass
class _Stream:
    n: int = 0
    sensors: defaultdict[str, _Sensor] = field(default_factory=lambda: defaultdict(_Sensor))
    expected: Expected = field(default_factory=Expected)
    in_sight: Floats = field(default_factory=_zeros)
    """The most that one row of every track in sight at once has weighed, as `Expected.size`."""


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
        batch, limits = sensor.admit(batch)
        sensor.vessel_time.add(batch)
        if not len(batch):
            return
        motion = np.array([np.ones(len(batch)), batch.vx, batch.vy])
        if batch.track is None:
            sensor.pace.look(batch.t.tolist(), list(range(len(batch))), batch.watch)
            # A body states their sums in whole seconds and metres.
            own.expected += Expected(
                slack=np.full(3, 0.5 * (not own.expected.untracked_rows)),
                untracked_rows=len(batch),
                untracked_speed_m_s=float(np.abs(motion[1:]).max()),
                slow_s=len(batch) * max(sensor.pace.look_s - _MOST_S, 0),
            )
            return
        gaps, times, tracks = np.zeros(len(batch)), batch.t.tolist(), batch.track.tolist()
        scan_s = batch.watch.seconds if batch.watch else 0
        pace, waits_s = sensor.pace, np.zeros(len(batch))
        pace.look(times, tracks, batch.watch)
        most_s = max(scan_s if _MOST_S < scan_s <= _GAP_S else _MOST_S, pace.look_s)
        order = sorted(range(len(batch)), key=times.__getitem__)
        last_t = {tracks[row]: times[row] for row in order}
        end_t = batch.watch.t if batch.watch else -math.inf
        places, speeds = batch.x + 1j * batch.y, np.sqrt(batch.vx**2 + batch.vy**2)
        for row in order:
            track, (came_t, until_t) = sensor.tracks[tracks[row]], limits[row]
            own_s = track.most_s(times[row], places[row], speeds[row], most_s)
            until_t = until_t if times[row] == last_t[tracks[row]] else 0
            waits_s[row] = track.wait_s(times[row])
            gaps[row] = track.weigh(times[row], came_t, until_t, own_s, sensor.watched, end_t)
        seconds = gaps.clip(_LEAST_S)
        # A row whose gap may have been an outage weighs that gap, or else as a first row does.
        spans = zip((batch.t - np.nan_to_num(seconds)).tolist(), times, strict=True)
        broke = np.array([sensor.may_have_failed(*span, pace.usual_s) for span in spans])
        follows, again = (gaps > 0, (waits_s > 0) & (waits_s <= _GAP_S)) & (speeds >= KNOT_M_S)
        again &= follows | (limits[:, 0] <= batch.t - _MISSED_SCANS * pace.again_s)
        pace.compare([sensor.tracks[key] for key in batch.track[follows].tolist()], gaps[follows])
        else_s, _ = replace(pace).first_s(seconds[follows & ~broke].clip(max=most_s), batch.watch)
        first_s, due_s = pace.first_s(seconds[follows].clip(max=most_s), batch.watch)
        if len(kept_s := waits_s[again & follows]) or again.any():
            pace.again_s = kept_s.mean() if len(kept_s) else waits_s[again].min()
        for row, key in enumerate(tracks):
            seconds[row] += pace.lacking_s(sensor.tracks[key], gaps[row], first_s, due_s)
        pace.first_t = min(times) if math.isnan(pace.first_t) else pace.first_t
        if 0 < _FIRST_SCANS * due_s < np.abs(batch.t - pace.first_t).max():
            pace.given = None
        for row in np.flatnonzero(np.isnan(gaps)).tolist():
            seconds[row] = first_s
            sensor.tracks[tracks[row]].backdate(times[row], pace.usual_s)
        size = np.abs(motion) @ seconds
        half_s = (else_s - seconds) * (broke | np.isnan(gaps)) / 2
        own.expected += Expected(motion @ (seconds + half_s), size, np.abs(motion) @ np.abs(half_s))
        # A learner that loses its tracks misweighs one row of each that goes on.
        at_stake = np.abs(motion) @ np.maximum(seconds, _FIRST_S / 2)
        own.in_sight = np.maximum(own.in_sight, at_stake * max(pace.usual_s, 1))

    def doubt(self, batch: Batch) -> None:
        """Of a batch that may have been counted, or not."""
        sensors = [each for own in self._streams.values() for each in own.sensors.values()]
        usual_s = max((each.pace.usual_s for each in sensors), default=_FIRST_S)
        seconds = _FIRST_S + usual_s
        self._doubtful += seconds * np.abs([np.ones(len(batch)), batch.vx, batch.vy]).sum(axis=1)

    def expected(self, resumes: int = 0) -> Expected:
        """`resumes` is how often each stream's learner may have gone on from a fine body."""
        total = Expected(slack=self._doubtful, roundings=1 + resumes)
        for own in self._streams.values():
            total += own.expected + Expected(slack=resumes * own.in_sight)
            for sensor in own.sensors.values():
                total += Expected(possible_s=sensor.vessel_time.bounds_s)
        return replace(total, possible_s=total.possible_s - total.tracked[0])
