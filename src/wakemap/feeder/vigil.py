"""When a live sensor was watching, by what its source gave.

1. It watches from its first row, or from when it is known to run, and on through empty water for
   as long as its source gives any line.
2. If three vessels under way fall silent together, it is the sensor that has. The silence counts as
   watched only if rows come again within two minutes, since they then stand for it.
3. Time is by the machine's uptime, which no setting of a clock moves. But a replay (see `pace`) is
   watched for its own time, as a file is, and its rows keep theirs.
"""

import math
import time
from dataclasses import replace
from typing import NamedTuple

import numpy as np

from wakemap.area import KNOT_M_S, Floats
from wakemap.batch import LATEST_T, Batch
from wakemap.feeder.ownership import Span
from wakemap.feeder.pace import IN_STEP_S, Pace
from wakemap.feeder.watches import BUSY_VESSELS, EMPTY_S, replayed

_LATELY_S, _BRIDGED_S = 30.0, 120.0
_LINES_S = 400.0
"""A vessel at rest reports every three minutes."""
_RECALLED_S, _RECALLED_ROWS = 7200.0, 20_000
"""Of a replay, to show its vessels' intervals."""


class Step(NamedTuple):
    """A few seconds of uptime, and at their end the source's silence and the craft's x + iy."""

    from_s: float
    until_s: float
    silent_s: float
    at: complex | None
    is_history: bool = False
    """Whether it is a pipe whose rows are not of the present."""


class Vigil:
    def __init__(self) -> None:
        self.began_s = self.until_s = self.row_s = -math.inf
        """Since when it has watched, up to when, and when its last row came."""
        self.unbroken_s = -math.inf
        """Since when it has watched with no silence of rule 2."""
        self.gained_s = 0.0
        """How much longer it has watched than the uptime shows."""
        self.pace = Pace()
        self._under_way_s: dict[int, float] = {}
        self._offset_s: float | None = None
        self._lead_s = 0.0
        """How much longer it has lately watched than its source's times show."""
        self._replayed: Batch | None = None

    def watch(self, rows: Batch, heard_s: Floats, step: Step, runs: bool) -> list[Span]:
        """What is newly watched. `runs` if something besides rows shows that."""
        gaps_s = self.pace.follow(rows, heard_s, step.is_history) if len(rows) else np.zeros(0)
        if self.pace.is_replay:
            return self._replay(rows, heard_s) if len(rows) else []
        if not (len(rows) or self._watches_silence(step, runs)):
            return []
        from_s, held_s, self._replayed = step.from_s, 0.0, None
        if len(rows):  # Rows that were held up fill as much of a silence as their times span.
            from_s = float(heard_s.min())
            held_s = float(gaps_s[gaps_s <= _BRIDGED_S].sum() - np.ptp(heard_s))
        if from_s - max(held_s, 0) - self.until_s > _BRIDGED_S:
            self.began_s = self.until_s = from_s - max(held_s, 1)
        if from_s - self.until_s > _LATELY_S / 2 or self.unbroken_s < self.began_s:
            self.unbroken_s = from_s - 1
        start_s, self.until_s = self.until_s, step.until_s
        if len(rows):
            self._follow(rows, heard_s)
            if len(self._under_way_s) >= BUSY_VESSELS:  # A silence of rule 2 may have begun.
                self.until_s = self.row_s
        seconds = self._seconds(self.until_s - start_s, float(gaps_s[gaps_s <= IN_STEP_S].sum()))
        t = time.time() if self._offset_s is None else self.until_s + self._offset_s
        age_s = np.maximum(self.until_s - heard_s, np.minimum(t - rows.t, seconds))  # If held up.
        rows = replace(rows, age_s=age_s)
        return [Span(start_s, self.until_s, set(), rows, seconds, min(max(t, 0.0), LATEST_T))]

    def _replay(self, rows: Batch, heard_s: Floats) -> list[Span]:
        self._follow(rows, heard_s)
        self.began_s = self.until_s = self.unbroken_s = now_s = self.row_s
        before = self._replayed
        if before is None or rows.t[0] < before.t[-1] - _LINES_S:  # Another recording begins.
            before = rows[:0]
        both = Batch.joined([before.columns(), rows.columns()])
        self._replayed = both[both.t >= rows.t[-1] - _RECALLED_S][-_RECALLED_ROWS:]
        runs = replayed(rows, before)
        return [Span(now_s, now_s, set(), run, seconds, float(run.t[-1])) for run, seconds in runs]

    def _watches_silence(self, step: Step, runs: bool) -> bool:
        quiet_s = step.until_s - self.row_s
        if len(self._under_way_s) >= BUSY_VESSELS and not (runs and quiet_s > _BRIDGED_S):
            return False
        return step.silent_s <= _LINES_S and (runs or quiet_s < EMPTY_S)

    def _seconds(self, elapsed_s: float, advance_s: float) -> float:
        """Rows that a stalled link held up make up for the lead."""
        lead_s = self._lead_s + elapsed_s - advance_s
        more_s, self._lead_s = max(-lead_s, 0), min(max(lead_s, 0), _BRIDGED_S)
        self.began_s, self.gained_s = self.began_s - more_s, self.gained_s + more_s
        return elapsed_s + more_s

    def _follow(self, rows: Batch, heard_s: Floats) -> None:
        self.row_s = float(heard_s.max())
        self._offset_s = float(rows.t.max()) - self.row_s
        moving = np.asarray(rows.track)[np.hypot(rows.vx, rows.vy) >= KNOT_M_S]
        known = self._under_way_s | dict.fromkeys(moving.tolist(), self.row_s)
        self._under_way_s = {key: s for key, s in known.items() if self.row_s - s < _LATELY_S}
