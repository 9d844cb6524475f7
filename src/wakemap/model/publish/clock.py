"""Dates a stream's batches, which may come in any order and from any clock.

Each batch belongs to a run, and each run keeps its own book on its own clock. `placing` then says
where the books lie. Nothing is lost by a move, so it does no harm if that is found out late.
"""

import math
from collections.abc import Callable
from dataclasses import replace
from typing import NamedTuple

import msgspec
import numpy as np
from numpy.typing import NDArray

from wakemap.area import Floats
from wakemap.batch import MAX_ROWS, Batch
from wakemap.model.learn.weights import LEAST_S
from wakemap.model.publish.body import MAX_TIME_S
from wakemap.model.publish.book import Book, laid
from wakemap.model.publish.placing import Outside, Placing
from wakemap.model.publish.runs import MAX_RUNS, Run, bulk_of, fast_memory_s
from wakemap.model.publish.timeline import Timeline
from wakemap.model.settings import present as settings

_MOST_IDLE = 1024
"""Batches of other runs, after which a run's book is closed. An open one costs time."""
_TRIALS = 8
"""The batches of a run that are asked whether their vessels sail on. One may hold too few."""

SailedOn = Callable[[Batch, int], float | None]
"""What to add to some rows' times if their vessels are those last seen at a time, farther on."""


class Dates(NamedTuple):
    """Of a batch, before its rows are weighed."""

    t: Floats
    """For the tracker: by their sensor's clock, less its steps."""
    shift_s: float
    """What has been added for those."""
    bulk: NDArray[np.bool_]
    sailed_s: float
    """How far it lies behind the vessels that it shows sailing on, or zero."""
    outside: Outside


class Tick(NamedTuple):
    """What a batch means for the stream's time."""

    book: Book
    t: Floats
    """Of each row, on that book's clock."""
    firm: NDArray[np.bool_]
    """Whether each row's date may begin a life."""
    step_s: float
    """The watched time that the batch stands for,"""
    age_s: float
    """and that since."""
    passed_s: float
    """By how much it has moved the present on."""


class Clock(Timeline):
    row_s: float = 0.0
    """The usual time that goes by for each row."""
    at_t: float = 0.0
    """The latest time of the last batch."""

    def succeed(self, other: "Clock") -> None:
        """Goes on with another stream's sensors."""
        for run in self.runs:
            self.closed.close(run.book)
        self.runs = [msgspec.structs.replace(r, book=Book(r.book.offset_s)) for r in other.runs]
        self.row_s, self.lag_s = other.row_s, other.lag_s

    def date(
        self, batch: Batch, outside: Outside, sailed_on: SailedOn, new: NDArray[np.bool_] | None
    ) -> Dates:
        """`new` are the rows that repeat no earlier one, if that is known."""
        bulk = bulk_of(batch := replace(batch, t=batch.t.clip(0, MAX_TIME_S)), new)
        first, last = float(batch.t[bulk].min()), float(batch.t[bulk].max())
        previous, run = self.runs[-1:], self._run(batch, first, last, outside.fleet_t)
        # So that real time has no part in the state while all is in order.
        end_t = last + run.stood_s + run.book.offset_s
        amiss = end_t < self.now - settings.SLACK_S
        amiss |= outside.fleet_t > 0 and abs(end_t - outside.fleet_t) > settings.SLACK_S
        run.advance(batch, first, last, (self.now, outside.fleet_t, outside.steady_s * amiss))
        alone = not previous or previous[0] is run or previous[0].stands
        batch, sailed_s = replace(batch, t=run.times(batch, self.row_s, alone)), 0.0
        home_s = run.loan.home_s if run.loan and run.is_presumed else run.book.offset_s
        behind = run.end_t - run.book.offset_s + home_s < self.now - settings.SLACK_S
        run.trials = run.trials + 1 if behind else 0
        for other in self.current(but=run) if 0 < run.trials <= _TRIALS else ():
            by_s = sailed_on(batch[bulk], int(other.tracker_t))
            if by_s is not None:
                behind_s = by_s - other.shift_s + other.book.offset_s - home_s
                if behind_s > settings.SLACK_S:
                    run.shift_s, sailed_s = by_s, behind_s
                    run.book.offset_s, run.loan = home_s, None
                break
        shift_s, far = run.shift_s, first + run.book.offset_s > self.now + settings.DOUBTED_S
        for other in self.current(but=run)[:1] if far and last - first <= settings.GAP_S else ():
            shift_s = other.tracker_t - first  # One such batch must not break the tracks.
        return Dates(batch.t + shift_s, shift_s, bulk, sailed_s, outside)

    def tick(self, dates: Dates, seconds: Floats) -> Tick:
        """Takes the batch that was last dated, with its weights, for watched time."""
        run, bulk, front = self.runs[-1], dates.bulk, self.front
        t, book, was_t = (dates.t - dates.shift_s).round(6), run.book, front.watched.now
        last, before_t = int(t[bulk].max()), book.watched.now
        if run.stands and last <= before_t and any(each.idle == 1 for each in self.runs):
            return Tick(front, np.full(len(t), float(was_t)), bulk, 0, 0, 0)  # By another's time.
        if run.end_t < self.now:  # Late rows weigh little, but show as many vessels in sight.
            seconds = np.where(seconds > LEAST_S, seconds, run.report_s)
        beside = [
            r for r in self.runs[:-1] if r.is_sending and abs(r.end_t - run.end_t) <= 2 * r.slack_s
        ]
        spans, lulls = run.sight(t[bulk], seconds[bulk], beside)
        self.note_lulls(book, t[bulk], lulls)
        book.watch(spans, fast_memory_s(float(seconds.mean())))
        filed = 2 * len(t) > MAX_ROWS and run.step_s > settings.THIN_S
        Placing(self, dates.outside.fleet_t).place(dates.sailed_s, filed)

        self.watched = laid(self.books)
        began_t = before_t if 0 <= before_t < last else spans[0][0]
        times = was_t + front.offset_s, began_t + book.offset_s, last + book.offset_s
        passed_s, began_s, age_s = self.watched.since(np.array(times, float)).tolist()
        if passed_s > 0 == age_s:
            began_s = passed_s
            self._lead(run, len(t), dates.outside.fleet_t)
        self.mark(min(times[:2]), times[2])
        step_s, age_s = began_s - age_s, age_s * (not self.is_abreast(run))
        return Tick(book, *self._with_strays(run, t, bulk), step_s, age_s, passed_s)

    def _with_strays(
        self, run: Run, t: Floats, bulk: NDArray[np.bool_]
    ) -> tuple[Floats, NDArray[np.bool_]]:
        """The rows' times, and which are firm. Those that are not of the bulk are dated with it."""
        # Rows that end the last batch's time are no strays, if this one has left that time.
        apart_s, self.at_t = np.abs(t - self.at_t), float(t[bulk].max())
        own = bulk | (apart_s <= settings.GAP_S) & (apart_s[bulk].min() > settings.GAP_S)
        ahead = ~own & (t > self.at_t)  # They may be the first of a later time, unless they recur.
        firm, run.had_strays = ~ahead | run.had_strays, bool(ahead.any())
        return np.where(own, t, math.floor(self.at_t)), firm

    def _run(self, batch: Batch, first: float, last: float, fleet_t: int) -> Run:
        near = [run for run in self.runs[::-1] if abs(first - run.t) <= settings.QUIET_S]
        near.sort(key=lambda run: abs(first - run.t))
        tracks = set() if batch.track is None else set(batch.track.tolist())
        if own := {run.book.offset_s for run in near if not tracks.isdisjoint(run.tracks)}:
            # A run with the same vessels is of the same sensor, so one on another clock is not.
            # But an offset that has just been presumed is no clock's.
            own |= {0, *(run.book.offset_s for run in self.runs[-1:] if run.is_presumed)}
            near = [run for run in near if run.book.offset_s in own]
        fitting = [run for run in near if run.is_followed_by(first, last)]
        fitting += [run for run in near[:1] if first > run.t and self._goes_on(run, first)]
        if fitting:  # A clock that is behind may pass the time at which an old run ended.
            run = min(fitting, key=lambda run: not run.is_sending)
        else:
            run = Run.after(near[0] if near else None, first)
            if kin := self._kin([each for each in near if not each.is_presumed], first, fleet_t):
                run.book.offset_s, run.shift_s = kin.book.offset_s, kin.shift_s
        others = [each for each in self.runs if each is not run]
        for each in others:
            each.idle += 1
        spare = [each for each in others if each.book is not self.front]
        if spare and (len(others) >= MAX_RUNS or spare[0].idle > _MOST_IDLE):
            gone = min(spare, key=lambda each: each.batches > 1 and each.idle <= _MOST_IDLE)
            self.closed.close(gone.book)
            others = [each for each in others if each is not gone]
        self.runs = [*others, run]
        return run

    def _goes_on(self, run: Run, first: float) -> bool:
        """Whether a batch after a gap is the same run's. It is if it makes no leap."""
        ahead_s = first + run.book.offset_s - self.now
        soon = ahead_s >= -2 * run.slack_s or (run.is_sending and first - run.t <= settings.GAP_S)
        return run.is_presumed or (soon and ahead_s <= run.slack_s * bool(run.idle or run.loan))

    def _kin(self, near: list[Run], first: float, fleet_t: int) -> Run | None:
        """The run on whose clock a new one is: one by which it is on time, or else the busiest."""
        due_t = max(self.now, fleet_t and fleet_t - self.lag_s)

        def misfit_s(run: Run | None) -> float:
            return min(abs(first + (run.book.offset_s if run else 0) - due_t), settings.GAP_S)

        busiest = max(self.current(), key=lambda run: run.vessels[2], default=None)
        usual = next((run for run in near if run is busiest), near[0] if near else None)
        if usual and usual.book.offset_s > 0 and first >= self.now - settings.GAP_S:
            usual = None  # Its clock may have been put right.
        return min([usual, None, *near], key=misfit_s)

    def _lead(self, run: Run, rows: int, fleet_t: int) -> None:
        """Of the run that has just moved the present on."""
        run.has_led = True
        if run.batches > 1 and not run.stands:
            self.row_s += (run.step_s / rows - self.row_s) / (4 if self.row_s else 1)
        lag_s, pace = fleet_t - self.now, run.paces[1]
        live = pace.in_step and not pace.stood_s and not run.is_filed
        if fleet_t and abs(lag_s) <= run.slack_s:
            self.lag_s = 0
        elif live and abs(lag_s - self.lag_s) > run.slack_s:
            self.lag_s = lag_s
