"""Where each run's book lies on the stream's time. That is all there is to decide of time.

1. A run lies at its own dates. So if it is behind it is *history*, whenever it comes.
2. Unless it is *live*: measured now, whatever it says. Then it is tied to the stream's time. If
   what lies ahead came later, or with a leap, that moves back. Else the run moves up.
3. A tie that rests on pace is a *loan*, which ends if the pace breaks or the dates turn out to fit.
   A new run that is too slight or too far ahead to be believed begins with one.
4. The dates that are published are those of the fleet's clock, or else of the heaviest.

A run is live if its vessels sail on from where the stream last saw them, if its clock was never
set, or if it keeps step with another run, with the fleet or with real time.
"""

import math
from typing import NamedTuple

from msgspec.structs import replace

from wakemap.model.publish.book import laid
from wakemap.model.publish.runs import Loan, Run
from wakemap.model.publish.timeline import Leap, Timeline
from wakemap.model.settings import present as settings

_MAX_LEAPS = 8


class Outside(NamedTuple):
    """Two more clocks that rows may keep in step with. Zero is unknown."""

    fleet_t: int = 0
    steady_s: int = 0


class Placing:
    """For one batch, which is in the last run's book. The line's `now` is still as before it."""

    def __init__(self, line: Timeline, fleet_t: int) -> None:
        self._line, self._fleet_t, self._run = line, fleet_t, line.runs[-1]
        self._others = line.current(but=self._run)
        self._slack_s = max(each.slack_s for each in (self._run, *self._others))
        self._due_t = fleet_t and fleet_t - line.lag_s
        """The stream's time, going by the fleet's."""

    def place(self, sailed_s: float, filed: bool) -> None:
        """`sailed_s` is how far behind the batch's vessels show it to be. A batch that is `filed`
        is too full and long to be a slight live sensor's."""
        line, run = self._line, self._run
        if run.batches == 1 and line.now >= 0 and not sailed_s:
            self._put_right()
            self._begin(filed)
        for each in line.runs:
            if each.loan and each.book.watched.spans and not self._lasts(each, each.loan):
                each.behind_s = each.t - each.loan.since_t
                each.book.offset_s, each.loan = each.loan.home_s, None
                line.watched = laid([b for b in line.books if b is not run.book] or line.books)
        behind = run.end_t < line.now - run.slack_s
        run.behind_s = (run.behind_s + run.step_s) * behind
        beside = run.batches > 1 and any(
            each.is_sending and each.book.start_t + run.slack_s < run.end_t for each in self._others
        )
        near = run.is_second and run.end_t > line.now - settings.ABREAST_S
        live = (near or (beside and not behind)) and run.paces[0].in_step
        run.live_t = float(max(line.now, run.end_t)) if live else -math.inf
        if sailed_s:
            self._tie(sailed_s)
        elif behind and (run.step_s or run.batches == 1):
            self._tie_if_live()
        if run.book.offset_s and not run.is_presumed:
            self._choose_dates()

    @property
    def _is_slight(self) -> bool:
        return any(map(self._run.is_slight_beside, self._others))

    def _put_right(self) -> None:
        """A new run on the fleet's time shows that the clock which always lagged it was wrong."""
        line, lag_s = self._line, self._line.lag_s
        if lag_s > settings.ABREAST_S and abs(self._run.end_t - self._fleet_t) <= 2 * self._slack_s:
            for each in line.runs[:-1]:
                pace, book = each.paces[1], each.book
                lagged = abs(pace.apart_s + book.offset_s + lag_s) <= 2 * each.slack_s
                if lagged and 2 * pace.kept_s > book.watched.seconds:
                    book.offset_s, line.lag_s = book.offset_s + lag_s, 0
            line.watched = laid(line.books[:-1])
            self._due_t = self._fleet_t - line.lag_s

    def _begin(self, filed: bool) -> None:
        """Notes a new run's leap, and lays it where it came if it is not yet to be believed."""
        line, run, book = self._line, self._run, self._run.book
        start_t = book.start_t + round(min(run.report_s, book.watched.seconds))
        on_time = False
        if start_t > line.now + settings.SLACK_S:
            on_time = bool(self._due_t) and abs(run.end_t - self._due_t) <= 2 * self._slack_s
            if len(line.leaps) >= _MAX_LEAPS:
                line.leaps.remove(min(line.leaps, key=lambda leap: leap.length_s))
            line.leaps.append(Leap(line.now, start_t, on_time))
        slight = self._is_slight and not (filed or line.watched.holds(book.end_t, settings.GAP_S))
        far = start_t > line.now + settings.DOUBTED_S and self._others
        if (slight or far) and not on_time and run.step_s <= settings.GAP_S:
            run.loan = Loan(book.offset_s, run.t, proven=False)
            book.offset_s += line.now - (book.end_t if slight else book.start_t)

    def _lasts(self, run: Run, loan: Loan) -> bool:
        line, book, slack_s = self._line, run.book, max(self._slack_s, run.slack_s)
        # Runs that are themselves in doubt are no witnesses.
        others = [each for each in line.runs if each is not run and not each.is_presumed]
        start_t = book.start_t - book.offset_s + loan.home_s
        if run is not self._run:  # One that was never proven is history once its time has come.
            past = not loan.proven and run.end_t < line.now - slack_s
            return not (past and line.watched.holds(start_t - round(slack_s), round(slack_s)))
        alone = not others or others[-1].idle > 1
        if loan.proven and start_t > book.start_t and others and others[-1].idle > 2:
            ended_t = max((r.end_t for r in others if r.book.offset_s == loan.home_s), default=0)
            if abs(ended_t - start_t) <= slack_s:
                return False  # The other was a backlog that kept step, and has filled its gap.
        lasted_s = run.t - loan.since_t
        if not run.step_s or run.batches == 1 or (loan.proven and lasted_s > settings.RECENT_S):
            return True
        if loan.by_fleet:
            return not self._due_t or abs(book.end_t - self._due_t) <= 2 * slack_s
        rest = [each for each in (line.closed, *(r.book for r in others)) if each.watched.spans]
        rest_t = max((each.end_t for each in rest), default=book.end_t)
        ahead_s = book.end_t - rest_t
        if loan.proven:
            return abs(ahead_s) <= 2 * slack_s or (ahead_s > 0 and alone)
        if run.is_filed and others and others[-1].idle < run.batches and others[-1].is_filed:
            return False
        # Only the others can prove it, by going on too. They may be files that ended long ago.
        loan.proven = min(lasted_s, rest_t - book.start_t) > 2 * settings.PROOF * slack_s
        stride_s = max((each.stride_s for each in others if each.is_sending), default=0)
        if not others or others[-1].idle >= run.batches:
            far = start_t > book.start_t + settings.DOUBTED_S
            stride_s = 0 if far else min(stride_s, settings.THIN_S)
        return -2 * slack_s <= ahead_s <= 1.5 * min(stride_s, settings.GAP_S) + settings.SLACK_S

    def _tie_if_live(self) -> None:
        """Of a run that lies behind."""
        run, now, (stream, fleet, real) = self._run, self._line.now, self._run.paces
        behind_s, alone_s = now - run.end_t, min(stream.stood_s, run.behind_s)
        follow_s = behind_s + min(alone_s + run.stride_s, run.book.watched.seconds)
        """What would make it follow on from the stream's time."""
        proof_s = settings.PROOF * self._slack_s
        # Two files may keep step for a while by chance, but not from their start.
        needed_s = max(min(0.75 * run.behind_s, settings.RECENT_S), proof_s)
        needed_s = math.inf if run.is_filed else needed_s
        if run.end_t < settings.UNSET_T < now - settings.DOUBTED_S:
            self._tie(behind_s if self._is_slight else follow_s)
        elif stream.in_step and alone_s < proof_s <= run.behind_s:
            if (real.in_step or stream.kept_s >= needed_s) and not self._is_backlog():
                if behind_s > settings.ABREAST_S:
                    self._tie(behind_s, Loan(0, 0, proven=True))
                else:
                    run.live_t, run.trails = float(now), True
        elif alone_s < settings.PROOF * run.slack_s or (
            run.trails and behind_s <= settings.ABREAST_S
        ):
            return
        elif run.has_led and real.in_step:
            self._push_back(round(behind_s + alone_s))
        elif alone_s >= proof_s:
            leap, fleet_s = self._leap(follow_s), max(self._due_t - run.end_t, behind_s)
            # What is ahead of the fleet may be a newer file, unless it kept step or is short.
            suspect = leap and (self._line.lag_s < 0 or now - leap.to_t <= settings.EPISODE_S)
            if real.in_step:
                self._tie(follow_s, up_s=fleet_s if fleet.in_step else follow_s)
            elif fleet.in_step and fleet.kept_s >= needed_s and (suspect or fleet_s > behind_s):
                self._tie(follow_s, None if leap else Loan(0, 0, True, by_fleet=True), fleet_s)
            elif leap and self._has_outrun(leap, alone_s, follow_s):
                self._tie(follow_s, Loan(0, 0, proven=False))

    def _is_backlog(self) -> bool:
        """One may keep step too. But it fills a gap that the same sensor has left."""
        run = self._run
        gaps = [leap for leap in self._line.leaps if leap.from_t <= run.end_t <= leap.to_t]
        likely = any(gap.on_time or gap.length_s < settings.BACKLOG_S for gap in gaps)
        return likely and not all(map(run.is_apart_from, self._others))

    def _has_outrun(self, leap: Leap, alone_s: float, behind_s: float) -> bool:
        """Whether little came with a leap, and the run has long since gone on without it."""
        since_s = self._line.now - leap.to_t
        resumed = leap.length_s > settings.DOUBTED_S or behind_s > leap.length_s - settings.GAP_S
        outrun = alone_s > settings.OUTRUN * (since_s + settings.SLACK_S)
        return resumed and outrun and since_s <= settings.EPISODE_S

    def _leap(self, behind_s: float) -> Leap | None:
        """The latest that may be why a live run lies so far behind."""
        for leap in reversed(self._line.leaps):
            since_s = self._line.now - leap.to_t
            most_s = leap.length_s + min(since_s, settings.EPISODE_S) + 2 * self._run.slack_s
            if leap.length_s / 2 <= behind_s <= most_s and since_s >= 0 and not leap.on_time:
                return leap
        return None

    def _tie(self, behind_s: float, loan: Loan | None = None, up_s: float = 0) -> None:
        """Brings the run and the stream's time together. If it moves, `up_s` may say how far."""
        line, run = self._line, self._run
        if leap := self._leap(behind_s):
            by_s = -round(min(behind_s, leap.length_s))
            after_t = min((leap.to_t + max(leap.from_t, run.end_t)) / 2, leap.to_t)
            moved = [each for each in line.runs if each is not run and each.end_t >= after_t]
            line.closed.redate(after_t, -by_s)
            line.leaps = [each for each in line.leaps if each.to_t < leap.to_t]
        else:
            by_s, moved = round(up_s or behind_s), [run]
        for each in moved:
            home_s = each.loan.home_s if each.loan else each.book.offset_s
            each.loan = loan and replace(loan, home_s=home_s, since_t=each.t)
            each.book.offset_s += by_s

    def _push_back(self, by_s: int) -> None:
        """Moves back all that has come ahead of a run that was live before."""
        line, end_t = self._line, self._run.end_t
        for each in line.runs:
            each.book.offset_s -= by_s * (each.end_t > end_t)
        if line.closed.end_t > end_t:
            line.closed.redate(end_t + 1, by_s)
        line.leaps = [leap for leap in line.leaps if leap.to_t < end_t]

    def _choose_dates(self) -> None:
        """Moves all, so that the run lies at its own dates, if its clock is the best."""
        line, run, fleet_t = self._line, self._run, self._fleet_t
        by_s, books = run.book.offset_s, line.books

        def weight_s(offset_s: int) -> float:
            near_s = min(settings.GAP_S, abs(by_s) / 2)
            return sum(book.weight_s for book in books if abs(book.offset_s - offset_s) < near_s)

        if fleet_t and abs(run.t - fleet_t) <= run.slack_s:
            best = abs(by_s) > 2 * run.slack_s
        else:
            on_time = fleet_t and not line.lag_s
            best = not on_time and weight_s(by_s) > settings.OUTWEIGH * weight_s(0)
        start_t = min(book.start_t for book in books)
        if best and start_t > by_s and not run.t < settings.UNSET_T < start_t:
            line.closed.redate(-math.inf, by_s)
            line.closed.weight_s, line.lag_s = 0.0, line.lag_s and line.lag_s + by_s
            for each in line.runs:
                each.book.offset_s -= by_s
                each.loan = each.loan and replace(each.loan, home_s=each.loan.home_s - by_s)
            line.leaps = [Leap(g.from_t - by_s, g.to_t - by_s, g.on_time) for g in line.leaps]
