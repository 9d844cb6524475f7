"""Checks the last minutes of a live source. What a file would be refused for is skipped."""

import math
import time

import numpy as np

from wakemap.readers.legs import UNDER_WAY_M_S
from wakemap.readers.motion import Motion
from wakemap.readers.radar import Row
from wakemap.readers.reports import Reports, Skipped, SourceError

TRIAL_S = 45.0
_WINDOW_S, _SPARSE_WINDOW_S, _EVERY_S = 120.0, 600.0, 10.0
_QUIET_S, _SWEEP_S = 12.0, 3.0
_MAX_ROWS = 100_000
_CONTRADICTED = "velocity that the positions contradict"


class LiveMotion:
    """AIS reports and other rows are judged apart, and only if they are given to `judge`."""

    def __init__(self, skipped: Skipped) -> None:
        self._skipped = skipped
        self.targets, self._reports = _Verdict(skipped), _Verdict(skipped)

    @property
    def is_on_trial(self) -> bool:
        """Rows should then wait, but none for over `TRIAL_S`."""
        return self.targets.is_on_trial or self._reports.is_on_trial

    def judge(self, reports: Reports, unit: str | None = None, is_table: bool = False) -> None:
        for by_ais, verdict in (False, self.targets), (True, self._reports):
            if its := reports[reports.ais == by_ais]:
                verdict.judge(its, unit, is_table)

    def upheld(self, rows: list[Row]) -> list[Row]:
        """The others are counted as skipped."""
        kept = [row for row in rows if not (self._reports if row[6] else self.targets).is_wrong]
        if len(kept) < len(rows):
            self._skipped.add(_CONTRADICTED, count=len(rows) - len(kept))
        return kept


class _Verdict:
    """Until positions have borne its velocities out, a source is *on trial* whenever vessels
    appear, or vessels under way, and for as long as those stay. It is wrong until they do, or until
    the rows that showed it wrong are too old. It is then tried anew."""

    def __init__(self, skipped: Skipped) -> None:
        self._skipped = skipped
        self.is_wrong = self._is_proved = self._is_of_movers = False
        self._recent: list[Reports] = []
        self._checked_t = self._wrong_t = 0.0
        self._opened_s = self._heard_s = self._under_way_s = -math.inf
        self._pause_s = 1.0
        """The longest between two rows of a trial."""

    @property
    def is_on_trial(self) -> bool:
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
        if abs((t := reports.t[-1]) - self._checked_t) >= _EVERY_S or len(self._recent) > 9999:
            self._check(t, unit, is_table)
        now_s, moves = time.monotonic(), np.hypot(reports.vx, reports.vy).max() > UNDER_WAY_M_S[0]
        if now_s - (self._under_way_s if moves else self._heard_s) > _QUIET_S:
            self._opened_s, self._is_of_movers = now_s, moves
        else:
            self._pause_s = max(self._pause_s, now_s - self._heard_s)
        self._heard_s, self._under_way_s = now_s, now_s if moves else self._under_way_s

    def _check(self, t: float, unit: str | None, is_table: bool) -> None:
        recent = Reports.join(self._recent)[-_MAX_ROWS:]
        self._recent, self._checked_t = [recent[abs(t - recent.t) <= _SPARSE_WINDOW_S]], t
        for window_s in _WINDOW_S, _SPARSE_WINDOW_S:
            motion = Motion(unit, is_table=is_table, stretch_s=2 * _EVERY_S)
            motion.add(rows := recent[abs(t - recent.t) <= window_s])
            if len(rows) > 5 * len(np.unique(np.asarray(rows.track))):
                break
        try:
            motion.check(self._skipped)
        except SourceError as error:
            self.condemn()
            self._skipped.notes.setdefault(_CONTRADICTED, f"Rows are skipped: {error}")
            return
        self._is_proved |= motion.is_borne_out and not motion.has_legs_at_rest
        if self.is_wrong and (motion.is_borne_out or abs(t - self._wrong_t) > _WINDOW_S):
            self.is_wrong, self._under_way_s = False, -math.inf
