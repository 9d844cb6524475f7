"""Checks the last minutes of a live source.

What a file would be refused for is skipped. Single vessels are mended, as in a file (see `strays`).
"""

import math
import time

import numpy as np

from wakemap.readers import strays
from wakemap.readers.doubts import Doubts
from wakemap.readers.legs import UNDER_WAY_M_S, Legs
from wakemap.readers.motion import Motion
from wakemap.readers.nmea import to_reports
from wakemap.readers.radar import Row
from wakemap.readers.reports import NAMED_TRACKS, Reports, Skipped, SourceError
from wakemap.readers.steps import LONGEST_TRIAL_S, Seconds, Steps, Tolerance

_TRIAL_S = 45.0
_TARGETS = Tolerance(math.radians(5), 0.12, unknown_m=80.0, patience_s=12.0)
"""As for a file."""
_SENTENCES = Tolerance(math.radians(10), 0.25, unknown_m=3.0, patience_s=LONGEST_TRIAL_S)
"""Real reports are dated seconds late, and a feed may pass on only one in three minutes."""
_WINDOW_S, _SPARSE_WINDOW_S, _EVERY_S = 120.0, 600.0, 10.0
_QUIET_S, _SWEEP_S, _WITNESSES = 12.0, 3.0, 3
_MAX_ROWS = 100_000
_TURNED_DEG = 20.0
CONTRADICTED = "velocity that the positions contradict"


class LiveMotion:
    """AIS reports and other rows are judged apart, and only if they are given to `judge`."""

    def __init__(self, skipped: Skipped) -> None:
        self._skipped = skipped
        self.targets, self._reports = _Verdict(skipped), _Verdict(skipped)
        self.seconds = Seconds()
        self.sentences = _Sentences(skipped, self.seconds)

    @property
    def trial_s(self) -> float:
        """Rows should wait, but none for longer. AIS sentences wait singly, as `Doubts`."""
        return _TRIAL_S * (self.targets.is_on_trial or self._reports.is_on_trial)

    def judge(self, reports: Reports, unit: str | None = None, is_table: bool = False) -> None:
        for by_ais, verdict in (False, self.targets), (True, self._reports):
            if its := reports[reports.ais == by_ais]:
                verdict.judge(its, unit, is_table)

    def upheld(self, rows: list[Row]) -> list[Row]:
        """The others are counted as skipped."""
        sound = rows
        if (steps := self.sentences.steps).is_wrong:
            sound = [row for row in rows if not row[6]]
            if CONTRADICTED not in self._skipped.notes:
                cure = "Mend the gateway that makes the sentences."
                if self.sentences.doubts.gave_up:
                    cure += " Its first reports were sent before any could be checked."
                note = f"Rows are skipped: the AIS {steps.fault} {cure}"
                self._skipped.notes[CONTRADICTED] = note
        verdicts = ((self._reports if row[6] else self.targets, row) for row in sound)
        kept = [its.strays.mended(row) for its, row in verdicts if not its.is_wrong]
        if len(kept) < len(rows):
            self._skipped.add(CONTRADICTED, count=len(rows) - len(kept))
        return kept


def _motion_of(
    recent: Reports, t: float, unit: str | None = None, is_table: bool = False
) -> Motion:
    for window_s in _WINDOW_S, _SPARSE_WINDOW_S:
        rows = recent[abs(t - recent.t) <= window_s]
        if len(rows) > 5 * len(np.unique(np.asarray(rows.track))):
            break
    motion = Motion(unit, is_table=is_table, is_live=True)
    motion.add(rows)
    motion.make_legs()
    return motion


def _holds_course(legs: Legs) -> bool:
    """No wrong clock turns a vessel, so a course that is off is wrong by itself."""
    last = legs[-_WITNESSES:]
    return bool(np.any(abs(np.angle(last["said"] * last["made"].conj(), deg=True)) < _TURNED_DEG))


class _Strays:
    """The vessels that are wrong now, each since when, and with its legs."""

    def __init__(self, skipped: Skipped) -> None:
        self._skipped, self._wrong = skipped, dict[int, tuple[float, Legs]]()

    def follow(self, motion: Motion, t: float, only_courses: bool = False) -> None:
        self._wrong = {
            vessel % (2 * NAMED_TRACKS): (from_t, motion.legs_of(vessel))
            for vessel, from_t, until_t in motion.strays
            if until_t > t and not (only_courses and _holds_course(motion.legs_of(vessel)))
        }

    def mended(self, row: Row) -> Row:
        if not (wrong := self._wrong.get(row[5])) or row[0] <= wrong[0]:
            return row
        made = wrong[1]["made"][abs(wrong[1]["t"] - row[0]).argmin()]
        strays.note(row[5], self._skipped)
        return *row[:3], float(made.real), float(made.imag), *row[5:]


class _Sentences:
    """A gateway that makes sentences from NMEA 2000 or a database may spoil all their velocities.
    One vessel's speed is mended only if most are right, since the times may be what is wrong."""

    def __init__(self, skipped: Skipped, seconds: Seconds) -> None:
        self.steps, self._seconds = Steps(_SENTENCES), seconds
        self.doubts = Doubts(self.steps)
        self._strays, self._checked_t, self._next_s = _Strays(skipped), 0.0, -math.inf
        self._recent, self._new = to_reports([]), list[Row]()

    def mended(self, row: Row) -> Row:
        self._new.append(row)
        is_missed = self.steps.follow(row, not self._seconds.leave_the_clock, awaits_first=True)
        row = self._strays.mended(row) if abs(row[0] - self._checked_t) < _TRIAL_S else row
        self.doubts.follow(row, is_missed)
        return row

    def check(self) -> None:
        if not self._new:
            return
        if abs((t := self._new[-1][0]) - self._checked_t) < _EVERY_S and len(self._new) <= 9999:
            return
        if time.monotonic() < self._next_s:  # Or a fast replay's datagrams would overflow.
            return
        self._next_s = time.monotonic() + 1
        recent = Reports.join([self._recent, to_reports(self._new)])[-_MAX_ROWS:]
        self._recent, self._new = recent[abs(t - recent.t) <= _SPARSE_WINDOW_S], []
        motion, self._checked_t = _motion_of(self._recent, t), t
        self._strays.follow(motion, t, only_courses=not motion.is_borne_out)


class _Verdict:
    """Until positions have borne its velocities out, a source is *on trial* whenever vessels
    appear, or vessels under way, and for as long as those stay. It is wrong until they do, or until
    the rows that showed it wrong are too old. It is then tried anew, as it is after a silence of
    two minutes, or when its `Steps` are doubted."""

    def __init__(self, skipped: Skipped) -> None:
        self._skipped, self._cause = skipped, ""
        self._is_refuted = self._is_proved = self._is_of_movers = False
        self._recent: list[Reports] = []
        self._checked_t = self._wrong_t = 0.0
        self._opened_s = self._heard_s = self._under_way_s = -math.inf
        self._steps, self.strays = Steps(_TARGETS), _Strays(skipped)
        self._pause_s = 1.0
        """The longest between two rows of a trial."""

    @property
    def is_wrong(self) -> bool:
        return self._is_refuted or self._steps.is_wrong

    @property
    def is_on_trial(self) -> bool:
        if self._steps.is_on_trial and not self._is_refuted:
            return True
        has_swept = self._heard_s - self._opened_s > _SWEEP_S
        quiet_s = min(2.5 * self._pause_s, _QUIET_S) if has_swept else _QUIET_S
        until_s = min(self._opened_s + _TRIAL_S, self._heard_s + quiet_s)
        if self._is_of_movers:
            until_s = min(until_s, self._under_way_s + _QUIET_S)
        return not (self._is_proved or self.is_wrong) and time.monotonic() < until_s

    def condemn(self) -> None:
        self._is_refuted, self._is_proved, self._wrong_t = True, False, self._checked_t

    def judge(self, reports: Reports, unit: str | None, is_table: bool) -> None:
        self._recent.append(reports)
        if self._is_proved and time.monotonic() - self._heard_s > _WINDOW_S:
            self._try_anew(reports.t[0])
        steps, columns = (
            self._steps,
            (reports.t, reports.east, reports.north, reports.vx, reports.vy),
        )
        for row in np.column_stack([*columns, np.array([reports.track, reports.ais]).T]).tolist():
            was_doubted = steps.is_doubted
            steps.follow(row, is_timed=is_table)
            is_tried = self.is_wrong or time.monotonic() < self._opened_s + _TRIAL_S
            if steps.is_doubted and not was_doubted and (self._is_proved or not is_tried):
                self._try_anew(min(steps.unproved_t, row[0]))
        if abs((t := reports.t[-1]) - self._checked_t) >= _EVERY_S or len(self._recent) > 9999:
            self._check(t, unit, is_table)
        if steps.is_wrong and CONTRADICTED not in self._skipped.notes:
            self._skipped.notes[CONTRADICTED] = f"Rows are skipped: the {steps.fault}"
        now_s, moves = time.monotonic(), np.hypot(reports.vx, reports.vy).max() > UNDER_WAY_M_S[0]
        if now_s - (self._under_way_s if moves else self._heard_s) > _QUIET_S:
            self._opened_s, self._is_of_movers = now_s, moves
        else:
            self._pause_s = max(self._pause_s, now_s - self._heard_s)
        self._heard_s, self._under_way_s = now_s, now_s if moves else self._under_way_s

    def _try_anew(self, since_t: float) -> None:
        recent = Reports.join(self._recent)
        self._recent, self._is_proved = [recent[recent.t >= since_t]], False
        self._opened_s, self._is_of_movers = time.monotonic(), False

    def _check(self, t: float, unit: str | None, is_table: bool) -> None:
        recent = Reports.join(self._recent)[-_MAX_ROWS:]
        self._recent, self._checked_t = [recent[abs(t - recent.t) <= _SPARSE_WINDOW_S]], t
        motion = _motion_of(recent, t, unit, is_table)
        try:
            motion.check(self._skipped)
        except SourceError as error:
            self.condemn()
            self._skipped.notes[CONTRADICTED] = self._cause = (
                self._cause or f"Rows are skipped: {error}"
            )
            return
        self.strays.follow(motion, t)
        self._is_proved |= motion.is_borne_out and not motion.has_suspects
        if self._is_refuted and (motion.is_borne_out or abs(t - self._wrong_t) > _WINDOW_S):
            self._is_refuted, self._under_way_s = False, -math.inf
