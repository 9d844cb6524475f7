"""Checks the last minutes of a live source.

What a file would be refused for is skipped. Single vessels are mended, as in a file (see `strays`).
"""

import math
import time
from collections import deque
from statistics import median

import numpy as np

from wakemap.readers import strays
from wakemap.readers.gateway import Gateway, Seconds
from wakemap.readers.legs import UNDER_WAY_M_S, Legs
from wakemap.readers.motion import Motion
from wakemap.readers.nmea import to_reports
from wakemap.readers.radar import Row
from wakemap.readers.reports import NAMED_TRACKS, Reports, Skipped, SourceError

TRIAL_S = 45.0
_WINDOW_S, _SPARSE_WINDOW_S, _EVERY_S = 120.0, 600.0, 10.0
_QUIET_S, _SWEEP_S, _DRIFT_S = 12.0, 3.0, 60.0
_MAX_ROWS = 100_000
_JOLT, _JOLT_IN_USUAL, _WITNESSES = 0.12, 4.0, 3
_TURNED_DEG = 20.0
_CONTRADICTED = "velocity that the positions contradict"


class LiveMotion:
    """AIS reports and other rows are judged apart, and only if they are given to `judge`."""

    def __init__(self, skipped: Skipped) -> None:
        self._skipped = skipped
        self.targets, self._reports = _Verdict(skipped), _Verdict(skipped)
        self.seconds = Seconds()
        self.gateway = Gateway(self.seconds)
        self.sentences = _Sentences(skipped, self.gateway)

    @property
    def is_on_trial(self) -> bool:
        """Rows should then wait, but none for over `TRIAL_S`."""
        return any(its.is_on_trial for its in (self.targets, self._reports, self.gateway))

    def judge(self, reports: Reports, unit: str | None = None, is_table: bool = False) -> None:
        for by_ais, verdict in (False, self.targets), (True, self._reports):
            if its := reports[reports.ais == by_ais]:
                verdict.judge(its, unit, is_table)

    def upheld(self, rows: list[Row]) -> list[Row]:
        """The others are counted as skipped."""
        sound = rows
        if self.gateway.is_wrong:
            sound = [row for row in rows if not row[6]]
            if _CONTRADICTED not in self._skipped.notes:
                self._skipped.notes[_CONTRADICTED] = f"Rows are skipped: {self.gateway.fault}"
        verdicts = ((self._reports if row[6] else self.targets, row) for row in sound)
        kept = [its.strays.mended(row) for its, row in verdicts if not its.is_wrong]
        if len(kept) < len(rows):
            self._skipped.add(_CONTRADICTED, count=len(rows) - len(kept))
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
    """A sentence of AIS is usually the vessel's own word, so they wait only while their `Gateway`
    is suspect. A speed is mended only if most are right, since the times may be what is wrong."""

    def __init__(self, skipped: Skipped, gateway: Gateway) -> None:
        self._gateway = gateway
        self._strays, self._checked_t, self._next_s = _Strays(skipped), 0.0, -math.inf
        self._recent, self._new = to_reports([]), list[Row]()

    def mended(self, row: Row) -> Row:
        self._new.append(row)
        self._gateway.follow(row)
        return self._strays.mended(row) if abs(row[0] - self._checked_t) < TRIAL_S else row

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


class _Jolts:
    """A fault that begins later, as when a setting is changed, jolts every vessel's velocity."""

    def __init__(self) -> None:
        self._last: dict[int, tuple[float, complex]] = {}
        self._changes = deque([0.0], maxlen=50)
        self.since_t = math.inf
        """Of the rows of vessels under way, those from then on were all jolted."""
        self._jolted = set[int]()

    @property
    def usual_m_s(self) -> float:
        """How much a velocity changes from one row to the next."""
        return median(self._changes)

    def follow(self, t: float, vessel: int, velocity: complex) -> bool:
        """Whether three vessels in a row, or all that are under way, have now been jolted."""
        last_t, last = self._last.pop(vessel, (-math.inf, 0j))
        if abs(velocity) > UNDER_WAY_M_S[0]:
            self._last[vessel] = t, velocity
        while self._last and abs(t - self._last[oldest := next(iter(self._last))][0]) > _QUIET_S:
            del self._last[oldest]
        if abs(t - last_t) > _QUIET_S:
            return False
        change = abs(velocity - last)
        if change > _JOLT * abs(last) and change > _JOLT_IN_USUAL * self.usual_m_s:
            self.since_t = min(self.since_t, t)
            self._jolted.add(vessel)
        else:
            self.forget()
        self._changes.append(change)
        return len(self._jolted) >= min(_WITNESSES, len(self._last) + (vessel not in self._last))

    def forget(self) -> None:
        self.since_t, self._jolted = math.inf, set()


class _Drift:
    """A fault that creeps in, as when a compass drifts, moves the velocities of most vessels."""

    def __init__(self) -> None:
        self._was: dict[int, complex] = {}
        self._now: dict[int, complex] = {}
        self._since_t = self._looked_t = 0.0

    def follow(self, t: float, vessel: int, velocity: complex, noise_m_s: float) -> bool:
        """Whether four in five have turned or sped up alike, within a minute."""
        has_drifted = False
        if abs(t - self._looked_t) >= 1:
            if len(self._now) >= _WITNESSES:
                now, was = np.transpose([(its, self._was[key]) for key, its in self._now.items()])
                change = np.log(now / was) / np.maximum(_JOLT, 1.5 * noise_m_s / abs(was))
                low, high = np.quantile([change.real, change.imag], [0.2, 0.8], axis=1)
                has_drifted = max(*low, *-high) > 1
            if has_drifted or abs(t - self._since_t) > _DRIFT_S:
                self._was, self._now, self._since_t = self._now, {}, t
            self._looked_t = t
        if abs(velocity) > UNDER_WAY_M_S[0]:
            self._was.setdefault(vessel, velocity)
            self._now[vessel] = velocity
        return has_drifted


class _Verdict:
    """Until positions have borne its velocities out, a source is *on trial* whenever vessels
    appear, or vessels under way, and for as long as those stay. It is wrong until they do, or until
    the rows that showed it wrong are too old. It is then tried anew, as it is after a jolt, a
    drift, or a silence of two minutes."""

    def __init__(self, skipped: Skipped) -> None:
        self._skipped = skipped
        self.is_wrong = self._is_proved = self._is_of_movers = False
        self._recent: list[Reports] = []
        self._checked_t = self._wrong_t = 0.0
        self._opened_s = self._heard_s = self._under_way_s = -math.inf
        self._jolts, self._drift, self.strays = _Jolts(), _Drift(), _Strays(skipped)
        self._pause_s = 1.0
        """The longest between two rows of a trial."""

    @property
    def is_on_trial(self) -> bool:
        if self._jolts.since_t < math.inf and time.monotonic() < self._heard_s + _SWEEP_S:
            return True
        has_swept = self._heard_s - self._opened_s > _SWEEP_S
        quiet_s = min(2.5 * self._pause_s, _QUIET_S) if has_swept else _QUIET_S
        until_s = min(self._opened_s + TRIAL_S, self._heard_s + quiet_s)
        if self._is_of_movers:
            until_s = min(until_s, self._under_way_s + _QUIET_S)
        return not (self._is_proved or self.is_wrong) and time.monotonic() < until_s

    def condemn(self) -> None:
        self.is_wrong, self._is_proved, self._wrong_t = True, False, self._checked_t

    def judge(self, reports: Reports, unit: str | None, is_table: bool) -> None:
        self._recent.append(reports)
        if self._is_proved and time.monotonic() - self._heard_s > _WINDOW_S:
            self._try_anew(reports.t[0])
        columns = reports.t, np.asarray(reports.track), reports.vx + 1j * reports.vy
        for row in zip(*(column.tolist() for column in columns), strict=True):
            has_drifted = self._drift.follow(row[0], row[1], row[2], self._jolts.usual_m_s)
            if self._jolts.follow(*row) or has_drifted:
                if self._is_proved or not (
                    self.is_wrong or time.monotonic() < self._opened_s + TRIAL_S
                ):
                    self._try_anew(min(self._jolts.since_t, row[0]))
                self._jolts.forget()
        if abs((t := reports.t[-1]) - self._checked_t) >= _EVERY_S or len(self._recent) > 9999:
            self._check(t, unit, is_table)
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
            self._skipped.notes.setdefault(_CONTRADICTED, f"Rows are skipped: {error}")
            return
        self.strays.follow(motion, t)
        self._is_proved |= motion.is_borne_out and not motion.has_suspects
        if self.is_wrong and (motion.is_borne_out or abs(t - self._wrong_t) > _WINDOW_S):
            self.is_wrong, self._under_way_s = False, -math.inf
