"""When a stream's rows were measured, given that they come in any order and some clocks are wrong.

A row's own time is believed. One that is older than the stream's is *history*: it counts at its
date, and ages nothing. The exceptions rest on evidence, and no sender has to mark anything:

    the rows                        the evidence                            they count
    a few of a batch                the rest of it lies elsewhere           with the rest
    one batch, days ahead           no second has followed it               from now on
    few, in time not yet watched    a busier sensor has not gone there      in the long run only
    on a second clock               they keep in step with the stream's     as now
    on a clock that stands          their vessels repeat at one time        at the usual pace
    on a clock that stepped back    their vessels sail on; or they keep in  from now on
                                    step with the fleet, or with real time

A step back that undoes a leap, lands on the fleet's time, or outlasts all before it, shows that the
earlier dates were wrong. Those are then moved instead.
"""

import math
from collections.abc import Callable
from dataclasses import replace
from typing import NamedTuple

import msgspec
import numpy as np
from numpy.typing import NDArray

from wakemap.area import Floats
from wakemap.batch import Batch
from wakemap.model.publish.body import MAX_TIME_S
from wakemap.model.publish.runs import Run, bulk_of
from wakemap.model.publish.watched import Watched
from wakemap.model.settings import present as settings

_MAX_RUNS = _MAX_LEAPS = 8
_TRIALS = 8
"""The batches of a run that are asked whether their vessels sail on. One may hold too few."""


SailedOn = Callable[[Batch, int], float | None]
"""What to add to some rows' times if their vessels are those last seen at a time, farther on."""


class Outside(NamedTuple):
    """Two more clocks that rows may keep in step with. Zero is unknown."""

    fleet_t: int = 0
    steady_s: int = 0


class Dates(NamedTuple):
    """Of a batch, before its rows are weighed."""

    t: Floats
    """By their sensor's clock, less its steps."""
    bulk: NDArray[np.bool_]
    confirmed: bool
    """Or else the batch lies far ahead, and is taken to follow on."""
    moved: tuple[float, int] | None
    """From which time on the stream's dates have just been moved back, and by how much."""


class Tick(NamedTuple):
    """What a batch means for the stream's time. The arrays have an entry for each row."""

    t: Floats
    age_s: Floats
    """Watched since. It is infinite for a row that says nothing of the present."""
    firm: NDArray[np.bool_]
    """Whether its date is its own."""
    before_t: int
    at_t: int
    """The batch stands for the time between these two."""


class Clock(msgspec.Struct):
    watched: Watched = msgspec.field(default_factory=Watched)
    runs: list[Run] = []
    """The last batch's is last."""
    leaps: list[tuple[int, int]] = []
    """The latest leaps ahead: where each landed, and how long it was."""
    waiting_t: float = math.inf
    """Since when, by their own clock, batches have come that did not move the stream's time."""
    at_t: int = 0
    """The latest time of the last batch that was believed."""
    far_t: float = 0.0
    """That of the last one that lay far ahead."""
    offset_t: int = 0
    """The stream's time when two batches last differed in their offsets."""
    row_s: float = 0.0
    """The usual time that goes by for each row."""
    lag_s: int = 0
    """By how much the stream's time lags the fleet's, while it is live."""

    @property
    def now(self) -> int:
        return self.watched.now

    @property
    def since_t(self) -> int:
        """When it would have begun, had it watched without a break."""
        return max(self.now - self.watched.seconds + 1, 0)

    def date(
        self, batch: Batch, outside: Outside, sailed_on: SailedOn, new: NDArray[np.bool_] | None
    ) -> Dates:
        """`new` are the rows that repeat no earlier one, if that is known."""
        bulk = bulk_of(batch := replace(batch, t=batch.t.clip(0, MAX_TIME_S)), new)
        first, last = float(batch.t[bulk].min()), float(batch.t[bulk].max())
        confirmed = first < self.now + settings.DOUBTED_S or self._confirms(first, last)
        if not confirmed:
            batch = replace(batch, t=batch.t + (self.now - first))
            first, last = float(self.now), last + (self.now - first)
        previous, run = self.runs[-1:], self._run(first, last)
        # So that real time has no part in the state while all is in order.
        steady_s = outside.steady_s * (last + run.offset_s < self.now - settings.SLACK_S)
        run.advance(batch, first, last, (self.now, outside.fleet_t, steady_s))
        if not 0 <= last - self.waiting_t <= settings.QUIET_S:
            self.waiting_t = last if last - first <= settings.GAP_S else first
        alone = not previous or previous[0] is run or previous[0].stands
        t, moved = run.times(batch, self.row_s, alone), None
        if t[bulk].max() + run.offset_s < self.now - settings.SLACK_S:
            by_s = self._due_offset(run, batch[bulk], last, outside, sailed_on)
            if by_s is not None:
                run.offset_s, self.offset_t = by_s - run.stood_s, self.now
                run.seen_t, run.doubted = (-math.inf, -math.inf), []
            moved = self._redate(run, by_s is not None)
        elif run.offset_s and run.leads:
            outlasts = 2 * self.watched.since(self.offset_t) > self.watched.seconds
            on_time = outside.fleet_t and not self.lag_s
            moved = self._move_all(run) if outlasts and not on_time else None
        if previous and previous[0].offset_s != run.offset_s:
            self.offset_t = self.now
        return Dates((t + run.offset_s).clip(0, MAX_TIME_S), bulk, confirmed, moved)

    def tick(self, dates: Dates, seconds: Floats, fleet_t: int) -> Tick:
        """Takes the batch that was last dated, with its weights, for watched time."""
        run, watched, now, (t, bulk, *_) = self.runs[-1], self.watched, self.now, dates
        first, last = int(t[bulk].min()), int(t[bulk].max())
        spans, lead = run.sight(t[bulk], seconds[bulk]), self._lead
        if lead and lead is not run:
            goes_on = run.t - self.waiting_t <= max(lead.stride_s - run.step_s / 2, 0)
            if goes_on and self._is_second_clock(run, lead, last):
                run.doubted, run.is_second = [], True
                t = np.where(bulk, t + (now - last), now).clip(0)
                return Tick(t, now - t.clip(max=now), bulk, now - math.ceil(run.step_s), now)
            if run.is_second and watched.holds(last):  # Its rows have stood for that time already.
                return Tick(t.clip(max=now), np.full(len(t), np.inf), bulk, now, now)
            if self._is_doubted(run, lead, last):
                run.doubted = (run.doubted + spans)[-_TRIALS:]
                return Tick(t.clip(max=now), np.full(len(t), np.inf), ~np.ones_like(bulk), now, now)
        watched.join(run.doubted + spans)
        run.doubted = []
        if last > now:
            self._advance(run, now, first, len(t), fleet_t)
        # Rows that end the last batch's time are no strays, if this one has left that time.
        apart_s = np.abs(t - self.at_t)
        firm = bulk | (apart_s <= settings.GAP_S) & (apart_s[bulk].min() > settings.GAP_S)
        self.at_t = last
        ahead = ~firm & (t > last)  # They may be the first of a later time, unless they recur.
        t, firm = np.where(firm, t, last), ~ahead | run.had_strays
        run.had_strays = bool(ahead.any())
        before_t = now if last > now else spans[0][0]
        return Tick(t, watched.since(t).clip(0), firm & dates.confirmed, before_t, last)

    def succeed(self, other: "Clock") -> None:
        """Goes on with another stream's sensors."""
        self.runs, self.row_s, self.lag_s = other.runs, other.row_s, other.lag_s

    @property
    def _lead(self) -> Run | None:
        """The run that last moved the stream's time."""
        return next((run for run in self.runs if run.leads), None)

    def _confirms(self, first: float, last: float) -> bool:
        """Whether a batch that lies far ahead is long, or not the first there."""
        again, self.far_t = abs(first - self.far_t) <= settings.QUIET_S, last
        return again or self.now < 0 or last - first > settings.GAP_S or self._lead is None

    def _run(self, first: float, last: float) -> Run:
        runs = self.runs[::-1]
        if fitting := [run for run in runs if run.is_followed_by(first, last)]:
            run = min(fitting, key=lambda each: abs(first - each.t))
        else:
            near = [each for each in runs if abs(first - each.t) <= settings.QUIET_S]
            run = Run.after(min(near, key=lambda each: abs(first - each.t), default=None), first)
            run.offset_s *= first < self.now - settings.GAP_S  # Or its clock has been put right.
        others = [each for each in self.runs if each is not run]
        if len(others) >= _MAX_RUNS:
            others.remove(min(others, key=lambda each: (each.leads, each.batches > 1)))
        self.runs = [*others, run]
        return run

    def _due_offset(
        self, run: Run, rows: Batch, last: float, outside: Outside, sailed_on: SailedOn
    ) -> float | None:
        """What to add to the times of a run that lies behind, if it is no history."""
        run.trials += 1
        by_s = sailed_on(rows, self.now) if run.trials <= _TRIALS else None
        if by_s is not None and by_s > run.offset_s + settings.SLACK_S:
            return by_s
        due_t, proven = outside.fleet_t - self.lag_s, last - self.waiting_t > run.proof_s
        if outside.fleet_t and due_t >= self.now - run.slack_s:
            put_right = run.batches == 1 and abs(outside.fleet_t - last) <= run.slack_s
            if put_right and self.lag_s:
                return float(-self.lag_s)
            if proven and run.in_step[1]:
                return due_t - last
        return self.now + run.step_s - last if proven and run.in_step[2] else None

    def _redate(self, run: Run, stepped: bool) -> tuple[float, int] | None:
        """Undoes a leap ahead that a run behind it shows to have been wrong."""
        if stepped:
            self.runs = [each for each in self.runs if not each.leads or each is run]
            for landed_t, length_s in reversed(self.leaps):
                if abs(run.offset_s - length_s) <= settings.GAP_S:
                    return self._move(run, landed_t - length_s / 2, round(run.offset_s))
            fleets = self.lag_s < 0 and abs(run.offset_s + self.lag_s) <= run.slack_s
            return self._move_all(run) if fleets else None
        start, end, _ = self.watched.spans[-1]
        ahead_s = end - round(t := run.t + run.offset_s)
        lead = self._lead
        if ahead_s > run.slack_s and run.in_step[0] and lead and lead.is_slight_beside(run):
            return self._move(run, t + settings.SLACK_S, ahead_s)
        outrun = run.t - self.waiting_t > settings.OUTRUN * (end - start)
        if outrun and end - start <= settings.EPISODE_S and ahead_s > settings.DOUBTED_S:
            return self._move(run, start, ahead_s)
        return None

    def _move_all(self, run: Run) -> tuple[float, int] | None:
        by_s = round(run.offset_s)
        return self._move(run, -math.inf, by_s) if self.watched.spans[0][0] > by_s else None

    def _move(self, run: Run, after_t: float, by_s: int) -> tuple[float, int]:
        self.watched.redate(after_t, by_s)
        self.leaps = [leap for leap in self.leaps if leap[0] < after_t]
        run.seen_t = -math.inf, -math.inf
        self.runs, self.lag_s = [run], self.lag_s and self.lag_s + by_s
        run.offset_s, run.leads = run.offset_s * (abs(run.offset_s - by_s) > 1), True
        return after_t, by_s

    def _is_second_clock(self, run: Run, lead: Run, last: int) -> bool:
        """A backlog may keep in step too, but it fills time that the leading run has skipped, and
        in the same water."""
        earliest_t = max(self.watched.spans[0][0], self.now - settings.DOUBTED_S)
        skipped = earliest_t < last <= lead.began_t + lead.offset_s and last <= self.now
        skipped = skipped and not run.is_apart_from(lead)
        if run.is_slight_beside(lead):
            return run.in_step[0] and not (skipped and run.has_led)
        return run.in_step[0] and not skipped and last <= self.now

    def _is_doubted(self, run: Run, lead: Run, last: int) -> bool:
        """Until the busier run has missed a batch, or one is so much faster as to be a backlog."""
        missed = run.t - self.waiting_t > 1.5 * lead.stride_s + settings.SLACK_S
        resumed = run.has_led and self.now - settings.DOUBTED_S < last < self.now
        near = self.watched.holds(last, settings.GAP_S)
        if missed or resumed or not run.is_slight_beside(lead) or near:
            return False
        return run.stands or abs(self.now - run.began_now - run.t + run.began_t) <= settings.GAP_S

    def _advance(self, run: Run, before_t: int, first: int, rows: int, fleet_t: int) -> None:
        if run.leads and not run.stands:
            self.row_s += (run.step_s / rows - self.row_s) / (4 if self.row_s else 1)
        elif not run.leads:
            if before_t >= 0 and first - before_t > settings.SLACK_S:
                self.leaps = [*self.leaps, (first, first - before_t)][-_MAX_LEAPS:]
            for each in self.runs:
                each.leads, each.trials = each is run, 0
            run.has_led = True
        self.waiting_t, lag_s = math.inf, fleet_t - self.now
        if fleet_t and abs(lag_s) <= run.slack_s:
            self.lag_s = 0
        elif run.in_step[1] and run.paces[1].moved and abs(lag_s - self.lag_s) > run.slack_s:
            self.lag_s = lag_s
