"""A *run* is batches whose times follow on: one sensor's, one file's, or one backlog's."""

import math

import msgspec
import numpy as np
from numpy.typing import NDArray

from wakemap.area import Floats
from wakemap.batch import MAX_ROWS, Batch
from wakemap.model.publish.watched import Span, longest_gap_s
from wakemap.model.settings import present as settings

_SQUARE_M, _SQUARES = 1000, 64
_MOST_MET = 8192


def bulk_of(batch: Batch, new: NDArray[np.bool_] | None = None) -> NDArray[np.bool_]:
    """Among the `new` rows, if there are any: a table that is polled repeats its stale ones."""
    if new is None or not new.any():
        return _bulk_of(batch)
    bulk = np.zeros(len(batch), bool)
    bulk[new] = _bulk_of(batch[new])
    return bulk | (batch.t >= batch.t[bulk].min()) & (batch.t <= batch.t[bulk].max())


def _bulk_of(batch: Batch) -> NDArray[np.bool_]:
    """The rows that no long gap parts from the one in the middle. A thin batch, as of a file, may
    well span a night: there only a vessel or two cannot take it over a gap."""
    t = batch.t
    if t.max() - t.min() <= settings.SLACK_S:
        return np.ones(len(t), bool)
    times = np.sort(t)
    middle = times[(len(t) - 1) // 2]
    spread_s = float(np.median(np.abs(times - middle)))
    near = np.abs(t - middle) < settings.DOUBTED_S
    gaps = np.flatnonzero(np.diff(times) > settings.SLACK_S + settings.FENCE * spread_s)
    few = len(t) < (settings.MAJORITY_ROWS if spread_s > 1 else 3)
    if few or not len(gaps):
        return near
    part = times[gaps].searchsorted(t)
    bulk = part == times[gaps].searchsorted(middle)
    if spread_s > settings.THIN_S:
        names = np.arange(len(t)) if batch.track is None else batch.track
        for side in (t < middle) & near & ~bulk, (t > middle) & near & ~bulk:
            bulk |= side & (len(np.unique(names[side])) > 2)
    return bulk & near


class Pace(msgspec.Struct, array_like=True):
    """How a run's clock has gone beside another."""

    reading: int = 0
    """The other's latest."""
    step_s: int = 0
    """The most by which that has lately moved."""
    moved: bool = False
    apart_s: float = math.inf
    since_t: float = math.inf

    def keeps_step(self, t: float, reading: int, step_s: float) -> bool:
        self.moved = reading != self.reading
        if self.moved:
            moved_s = reading - self.reading
            self.step_s = max(moved_s * (moved_s <= settings.GAP_S), self.step_s * 9 // 10)
            self.reading = reading
        slack_s = settings.SLACK_S + max(step_s, self.step_s)
        if reading <= 0 or step_s > settings.GAP_S or abs(t - reading - self.apart_s) > slack_s:
            self.apart_s, self.since_t = t - reading, t
        return t - self.since_t >= settings.PROOF * slack_s


class Run(msgspec.Struct):
    began_t: float
    t: float
    """Its first and latest time, by its own clock."""
    offset_s: float = 0.0
    """What makes up for that clock's steps."""
    began_now: int = 0
    """The stream's time at its first batch."""
    batches: int = 0
    trials: int = 0
    doubted: list[Span] = []
    """What it will have watched, if it comes to be believed."""
    leads: bool = False
    has_led: bool = False
    is_second: bool = False
    """Whether it has counted as a second clock."""
    had_strays: bool = False
    """Whether its last batch had rows ahead of the bulk."""
    step_s: float = 0.0
    """By how much its last batch moved it."""
    stride_s: float = 0.0
    """The most by which one has lately."""
    report_s: float = 1.0
    """The mean weight of its last batch's rows."""
    tracks: list[int] = []
    """Those of that batch."""
    squares: list[int] = []
    """The latest that its rows lay in."""
    repeats: float = 0.0
    """How often its vessels have been measured since it last moved."""
    met: list[int] = []
    """Their tracks."""
    stood_s: float = 0.0
    """The time that is put down to those repeats."""
    paces: list[Pace] = msgspec.field(default_factory=lambda: [Pace(), Pace(), Pace()])
    in_step: list[bool] = []
    """With the stream's time, with the fleet's and with real time."""
    seen: Floats = msgspec.field(default_factory=lambda: np.zeros((2, 3)))
    """Vessel time and watched time: its own faded as now, and with those of the run that it follows
    as now and as recently."""
    seen_t: tuple[float, float] = (-math.inf, -math.inf)
    """Up to when, and up to when a gap after that is watched."""

    @classmethod
    def after(cls, near: "Run | None", first: float) -> "Run":
        """A new one, which may be the same sensor as one that is near in time."""
        run = cls(first, first)
        if near:
            run.offset_s, run.report_s, run.stride_s = near.offset_s, near.report_s, near.stride_s
            if near.t < first:
                run.seen[:, 1:], run.seen_t = near.seen[:, 1:], near.seen_t
            if 0 < first - near.t <= settings.GAP_S:
                run.squares = near.squares
                run.paces = [msgspec.structs.replace(pace) for pace in near.paces]
        return run

    @property
    def slack_s(self) -> float:
        return settings.SLACK_S + min(self.stride_s, settings.GAP_S)

    @property
    def proof_s(self) -> float:
        return settings.PROOF * self.slack_s

    @property
    def stands(self) -> bool:
        return self.repeats > settings.MOST_REPEATS

    @property
    def vessels(self) -> Floats:
        """In sight, as `seen`. Moored ones count too."""
        return self.seen[0] / self.seen[1].clip(1e-9)

    def is_slight_beside(self, other: "Run") -> bool:
        """Whether it is another sensor, with far fewer vessels."""
        most = other.vessels[0]
        fewer = self.vessels[0] < settings.SLIGHT * most and most > settings.FEW_VESSELS
        return bool(fewer) and set(self.tracks).isdisjoint(other.tracks)

    def is_apart_from(self, other: "Run") -> bool:
        """Whether most of it lies in other water."""
        return 2 * len(set(self.squares) & set(other.squares)) < min(
            len(self.squares), len(other.squares)
        )

    def is_followed_by(self, first: float, last: float) -> bool:
        ahead_s = settings.SLACK_S + self.report_s
        return last >= self.t - settings.SLACK_S and -settings.GAP_S <= first - self.t <= ahead_s

    def advance(self, batch: Batch, first: float, last: float, readings: tuple[int, ...]) -> None:
        self.began_now = self.began_now if self.batches else readings[0]
        self.tracks = [] if batch.track is None else sorted(set(batch.track.tolist()))
        squares = sorted(
            set((batch.x // _SQUARE_M * 1000 + batch.y // _SQUARE_M).astype(int).tolist())
        )
        self.squares = list(dict.fromkeys(squares + self.squares))[:_SQUARES]
        if last > self.t:
            self.step_s = last - self.t
            self.stride_s = max(self.step_s, 0.9 * self.stride_s)
            self.offset_s += max(self.stood_s - self.step_s, 0)
            self.t, self.repeats, self.stood_s = last, 0.0, 0.0
            self.met = []
        elif first == self.t:
            met = sorted({*self.met, *self.tracks})
            if met:
                self.repeats += (len(batch) - len(met) + len(self.met)) / len(met)
            else:
                self.repeats += len(batch) / max(float(self.vessels[0]), MAX_ROWS)
            self.met = [] if self.stands else met[:_MOST_MET]
        self.batches += 1
        self.in_step = [
            pace.keeps_step(self.t, reading, self.stride_s)
            for pace, reading in zip(self.paces, readings, strict=True)
        ]

    def times(self, batch: Batch, row_s: float, alone: bool) -> Floats:
        """A clock that stands is taken to go on at `row_s` a row, if no other keeps the time."""
        t = batch.t + self.stood_s
        if self.stands and alone:
            passed_s = (row_s or 1 / len(self.tracks or batch)) * np.arange(1, len(t) + 1)
            t, self.stood_s = t + passed_s, self.stood_s + float(passed_s[-1])
        return t

    def sight(self, t: Floats, seconds: Floats) -> list[Span]:
        """The spans that a batch has watched."""
        self.report_s, spans = float(seconds.mean()), list[Span]()
        memory_s = np.array([fast_memory_s(self.report_s)] * 2 + [settings.RECENT_S])
        ends_t = [float(t.max())]
        if ends_t[0] - t.min() > settings.GAP_S:
            times = np.sort(t)
            ends_t[:0] = times[:-1][np.diff(times) > settings.GAP_S].tolist()
        for after_t, end_t in zip([-math.inf, *ends_t], ends_t, strict=False):
            own = (after_t < t) & (t <= end_t)
            first_t, instants = float(t[own].min()), len(set(t[own].tolist()))
            apart_s = (end_t - first_t) / (instants - 1) if instants > 1 else math.inf
            start_t = first_t - min(apart_s, self.report_s)
            passed_s = np.full(3, max(end_t - start_t, self.report_s))
            if start_t <= self.seen_t[1]:
                passed_s[self.batches == 1 and not spans :] = max(end_t - self.seen_t[0], 0)
            left = np.exp(-passed_s / memory_s)
            seen_s = seconds[own] @ np.exp((t[own, None] - end_t) / memory_s)
            self.seen = self.seen * left + [seen_s, memory_s * (1 - left)]
            # The next span will begin as long before its first row.
            gap_s = longest_gap_s(*self.vessels[1:]) - round(first_t - start_t)
            self.seen_t = end_t, end_t + gap_s
            spans.append((min(round(start_t), int(end_t) - 1), int(end_t), gap_s))
        return spans


def fast_memory_s(report_s: float) -> float:
    return max(settings.NOW_S, settings.NOW_REPORTS * report_s)
