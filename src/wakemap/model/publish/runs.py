"""A *run* is batches whose times follow on: one sensor's, one file's, or one backlog's."""

import math

import msgspec
import numpy as np
from numpy.typing import NDArray

from wakemap.area import Floats
from wakemap.batch import MAX_ROWS, Batch
from wakemap.model.publish.book import Book
from wakemap.model.publish.lulls import Lull
from wakemap.model.publish.watched import Span, longest_gap_s
from wakemap.model.settings import present as settings

MAX_RUNS = 8
_SQUARE_M, _SQUARES = 1000, 64
_MOST_MET = 8192
_FULL_ROWS = 0.9 * MAX_ROWS
_STRIDES_S = settings.POLL_S, settings.GAP_S, settings.POLL_S
"""For each of a run's paces. Thin files at several craft keep step with the fleet too easily."""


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
    few = len(t) < settings.MAJORITY_ROWS and spread_s > 1  # They tell little of their spread.
    fence_s = (settings.POLL_S if few else settings.SLACK_S) + settings.FENCE * spread_s
    gaps = np.flatnonzero(np.diff(times) > fence_s)
    if len(t) < 3 or not len(gaps):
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
    stood_s: float = 0.0
    """By how much the run's has moved since."""
    apart_s: float = math.inf
    kept_s: float = 0.0
    """For how long they have been so far apart."""
    in_step: bool = False

    def compare(self, t: float, step_s: float, stride_s: float, reading: int, most_s: int) -> None:
        """The run has moved by `step_s` to `t`. Longer strides than `most_s` tell nothing."""
        self.stood_s += step_s
        if moved_s := reading - self.reading:
            self.step_s = max(moved_s * (moved_s <= most_s), self.step_s * 9 // 10)
            self.reading, self.stood_s = reading, 0.0
        self.kept_s += step_s
        slack_s = settings.SLACK_S + max(stride_s, self.step_s)
        if reading <= 0 or stride_s > most_s or abs(t - reading - self.apart_s) > slack_s:
            self.apart_s, self.kept_s = t - reading, 0.0
        self.in_step = self.kept_s >= settings.PROOF * slack_s


class Loan(msgspec.Struct):
    """An offset that a run may yet lose."""

    home_s: int
    """The one to which it would go back."""
    since_t: float
    proven: bool
    by_fleet: bool = False
    """Whether it keeps step with the fleet, or else with the stream's other runs."""


class Run(msgspec.Struct):
    t: float
    """Its latest time, by its own clock."""
    book: Book
    loan: Loan | None = None
    shift_s: float = 0.0
    """What the tracker adds to its times, so that tracks go on across its clock's steps."""
    batches: int = 0
    full_share: float = 0.0
    """Of the last few."""
    idle: int = 0
    """The other runs' batches since its last."""
    trials: int = 0
    behind_s: float = 0.0
    """By how much it has moved since it was last at the stream's time."""
    live_t: float = -math.inf
    """The stream's time at its last batch, if that was live beside another run's."""
    has_led: bool = False
    """Whether it has ever moved the present on."""
    trails: bool = False
    """Whether it has been live from a little behind."""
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
    known: list[int] = []
    """Those of its last few, since a batch may hold only some of the vessels in sight."""
    squares: list[int] = []
    """The latest that its rows lay in."""
    repeats: float = 0.0
    """How often its vessels have been measured since it last moved."""
    met: list[int] = []
    """Their tracks."""
    stood_s: float = 0.0
    """The time that is put down to all such repeats."""
    paces: list[Pace] = msgspec.field(default_factory=lambda: [Pace(), Pace(), Pace()])
    """Beside the stream's time, the fleet's and real time."""
    seen: Floats = msgspec.field(default_factory=lambda: np.zeros((2, 3)))
    """Vessel time and watched time: its own faded as now, and with those of the run that it follows
    as now and as recently."""
    seen_t: tuple[float, float] = (-math.inf, -math.inf)
    """Up to when, and up to when a gap after that is watched."""

    @classmethod
    def after(cls, near: "Run | None", first: float) -> "Run":
        """A new one, which may be the same sensor as one that is near in time."""
        run = cls(first, Book())
        if near:
            run.report_s, run.stride_s = near.report_s, near.stride_s
            run.seen[:, 1:] = near.seen[:, 1:]
            run.seen_t = near.seen_t if near.t < first else run.seen_t
            if 0 < first - near.t <= settings.GAP_S:
                run.t, run.behind_s, run.squares = near.t, near.behind_s, near.squares
                run.paces = [msgspec.structs.replace(pace) for pace in near.paces]
        return run

    @property
    def end_t(self) -> int:
        """On the stream's time."""
        return int(self.t + self.stood_s) + self.book.offset_s

    @property
    def tracker_t(self) -> float:
        return self.t + self.stood_s + self.shift_s

    @property
    def slack_s(self) -> float:
        return settings.SLACK_S + min(self.stride_s, settings.GAP_S)

    @property
    def stands(self) -> bool:
        return self.repeats > settings.MOST_REPEATS

    @property
    def is_sending(self) -> bool:
        return self.idle <= MAX_RUNS and bool(self.book.watched.spans)

    @property
    def is_filed(self) -> bool:
        """A sensor sends what it has, in real time. Other batches that are full are a file's or a
        backlog's. Such runs keep step by their density alone, which says nothing of a clock."""
        return self.full_share > 0.5 and not self.paces[2].in_step

    @property
    def is_second(self) -> bool:
        """Whether it has shown itself to be live, though its dates are not the stream's."""
        return self.trails or (self.loan is not None and self.loan.proven)

    @property
    def is_presumed(self) -> bool:
        return self.loan is not None and not self.loan.proven

    @property
    def vessels(self) -> Floats:
        """In sight, as `seen`. Moored ones count too."""
        return self.seen[0] / self.seen[1].clip(1e-9)

    def is_slight_beside(self, other: "Run") -> bool:
        """Whether it is another sensor, with far fewer vessels."""
        most = other.vessels[0]
        fewer = self.vessels[0] < settings.SLIGHT * most and most > settings.FEW_VESSELS
        resumes = 0 < self.end_t - other.end_t <= settings.EPISODE_S
        return bool(fewer) and set(self.tracks).isdisjoint(other.known if resumes else other.tracks)

    def is_apart_from(self, other: "Run") -> bool:
        """Whether most of it lies in other water."""
        return 2 * len(set(self.squares) & set(other.squares)) < min(
            len(self.squares), len(other.squares)
        )

    def is_followed_by(self, first: float, last: float) -> bool:
        ahead_s = settings.SLACK_S + self.report_s
        return last >= self.t - settings.SLACK_S and -settings.GAP_S <= first - self.t <= ahead_s

    def advance(self, batch: Batch, first: float, last: float, readings: tuple[int, ...]) -> None:
        self.tracks = [] if batch.track is None else sorted(set(batch.track.tolist()))
        self.known = (self.tracks + self.known)[:MAX_ROWS]
        squares = sorted(
            set((batch.x // _SQUARE_M * 1000 + batch.y // _SQUARE_M).astype(int).tolist())
        )
        self.squares = list(dict.fromkeys(squares + self.squares))[:_SQUARES]
        self.step_s = max(last - self.t, 0.0)
        if self.step_s:
            self.stride_s = max(self.step_s, 0.9 * self.stride_s)
            self.stood_s -= min(self.stood_s, self.step_s) * self.stands
            self.t, self.repeats, self.met = last, 0.0, []
        elif first == self.t:
            met = sorted({*self.met, *self.tracks})
            if met:
                self.repeats += (len(batch) - len(met) + len(self.met)) / len(met)
            else:
                self.repeats += len(batch) / max(float(self.vessels[0]), MAX_ROWS)
            self.met = [] if self.stands else met[:_MOST_MET]
        self.batches, self.idle = self.batches + 1, 0
        self.full_share += ((len(batch) >= _FULL_ROWS) - self.full_share) / min(self.batches, 4)
        for pace, *other in zip(self.paces, readings, _STRIDES_S, strict=True):
            pace.compare(self.t, self.step_s, self.stride_s, *other)

    def times(self, batch: Batch, row_s: float, alone: bool) -> Floats:
        """A clock that stands is taken to go on at `row_s` a row, if no other keeps the time."""
        t = batch.t + self.stood_s
        if self.stands and alone:
            passed_s = (row_s or 1 / len(self.tracks or batch)) * np.arange(1, len(t) + 1)
            t, self.stood_s = t + passed_s, self.stood_s + float(passed_s[-1])
        return t

    def sight(
        self, t: Floats, seconds: Floats, beside: list["Run"]
    ) -> tuple[list[Span], list[Lull]]:
        """What a batch has watched. If it is then silent, so may those `beside` it be."""
        self.report_s, spans, lulls = float(seconds.mean()), list[Span](), list[Lull]()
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
                if (length_s := int(first_t - self.seen_t[0])) >= settings.LEAST_SILENCE_S:
                    eighths = min(round(8 * float(self.vessels[1])), 255)
                    lulls.append(Lull(int(self.seen_t[0]), length_s, eighths))
            left = np.exp(-passed_s / memory_s)
            seen_s = seconds[own] @ np.exp((t[own, None] - end_t) / memory_s)
            self.seen = self.seen * left + [seen_s, memory_s * (1 - left)]
            # The next span will begin as long before its first row.
            gap_s = min(longest_gap_s(*each.vessels[1:]) for each in (self, *beside))
            gap_s -= round(first_t - start_t)
            self.seen_t = end_t, end_t + gap_s
            spans.append((min(round(start_t), int(end_t) - 1), int(end_t), gap_s))
        return spans, lulls


def fast_memory_s(report_s: float) -> float:
    return max(settings.NOW_S, settings.NOW_REPORTS * report_s)
