"""When a live sensor was watching, by what its source gave.

1. It watches from its first row, or from when it is known to run, and on through empty water for
   as long as its source gives any line.
2. If three vessels under way fall silent together, it is the sensor that has. The silence counts as
   watched only if rows come again within two minutes, since they then stand for it.
3. Time is by the machine's uptime, which no setting of a clock moves. But a source whose own times
   run far ahead of that is a replay: it is watched for its own time, and its rows keep theirs.
"""

import math
import time
from dataclasses import replace
from typing import NamedTuple

import numpy as np

from wakemap.area import KNOT_M_S, Floats
from wakemap.batch import LATEST_T, Batch
from wakemap.feeder.ownership import Span

BUSY_VESSELS, EMPTY_S = 3, 12 * 3600.0
_LATELY_S, _BRIDGED_S = 30.0, 120.0
_LINES_S = 400.0
"""A vessel at rest reports every three minutes."""
_REPLAY_S = 10.0


class Step(NamedTuple):
    """A few seconds of uptime, and at their end the source's silence and the craft's x + iy."""

    from_s: float
    until_s: float
    silent_s: float
    at: complex | None


class Vigil:
    def __init__(self) -> None:
        self.began_s = self.until_s = self.row_s = -math.inf
        """Since when it has watched, up to when, and when its last row came."""
        self.unbroken_s = -math.inf
        """Since when it has watched with no silence of rule 2."""
        self._under_way_s: dict[int, float] = {}
        self._newest_t = -math.inf
        self._offset_s: float | None = None
        self._lead_s = self._ahead_s = 0.0
        """How much longer it has watched than its source's times show; and lately, the reverse."""

    def watch(self, rows: Batch, heard_s: Floats, step: Step, runs: bool) -> Span | None:
        """What is newly watched, if anything. `runs` if something besides rows shows that."""
        if not (len(rows) or self._watches_silence(step, runs)):
            return None
        from_s = float(heard_s.min()) if len(rows) else step.from_s
        if from_s - self.until_s > _BRIDGED_S:
            self.began_s = self.until_s = from_s - 1
        if from_s - self.until_s > _LATELY_S / 2 or self.unbroken_s < self.began_s:
            self.unbroken_s = from_s - 1
        start_s, self.until_s = self.until_s, step.until_s
        if len(rows):
            self._follow(rows, heard_s)
            if len(self._under_way_s) >= BUSY_VESSELS:  # A silence of rule 2 may have begun.
                self.until_s = self.row_s
        seconds = self._seconds(self.until_s - start_s, self._advance_s(rows.t))
        t = time.time() if self._offset_s is None else self.until_s + self._offset_s
        age_s = np.maximum(self.until_s - heard_s, np.minimum(t - rows.t, seconds))  # If held up.
        rows = replace(rows, age_s=age_s if self._ahead_s < _REPLAY_S else None)
        return Span(start_s, self.until_s, set(), rows, seconds, min(max(t, 0.0), LATEST_T))

    def _watches_silence(self, step: Step, runs: bool) -> bool:
        quiet_s = step.until_s - self.row_s
        if len(self._under_way_s) >= BUSY_VESSELS and not (runs and quiet_s > _BRIDGED_S):
            return False
        return step.silent_s <= _LINES_S and (runs or quiet_s < EMPTY_S)

    def _seconds(self, elapsed_s: float, advance_s: float) -> float:
        """Rows that a stalled link held up make up for the lead, and are no replay."""
        lead_s = self._lead_s + elapsed_s - advance_s
        more_s, self._lead_s = max(-lead_s, 0), min(max(lead_s, 0), _BRIDGED_S)
        self._ahead_s = min(max(self._ahead_s + more_s - elapsed_s / 10, 0), 3 * _REPLAY_S)
        self.began_s -= more_s
        return elapsed_s + more_s

    def _follow(self, rows: Batch, heard_s: Floats) -> None:
        self.row_s = float(heard_s.max())
        self._offset_s = float(rows.t.max()) - self.row_s
        moving = np.asarray(rows.track)[np.hypot(rows.vx, rows.vy) >= KNOT_M_S]
        known = self._under_way_s | dict.fromkeys(moving.tolist(), self.row_s)
        self._under_way_s = {key: s for key, s in known.items() if self.row_s - s < _LATELY_S}

    def _advance_s(self, t: Floats) -> float:
        """A step of the source's clock is none."""
        if not len(t):
            return 0.0
        newest_t = self._newest_t if t.max() > self._newest_t - 5 * _BRIDGED_S else -math.inf
        gaps_s = np.diff(np.sort(t[t > newest_t]), prepend=newest_t)
        self._newest_t = max(newest_t, float(t.max()))
        return float(gaps_s[gaps_s <= _BRIDGED_S].sum())
