"""Whether the times in a pipe's text keep step with the clock.

Some rows of any source are late or misdated, so each stretch of text is dated by two medians: of
its first third, and of its last.
"""

from collections import deque
from collections.abc import Sequence
from statistics import median
from typing import NamedTuple

from wakemap.feeder.pace import IN_STEP_S

PRESENT_S = 900.0
"""Rows that are dated within so long of the machine's clock are of the present."""
_PROOF_S = 60.0


class Stretch(NamedTuple):
    at_s: float
    first_t: float
    last_t: float


class Pacing:
    def __init__(self) -> None:
        self.first: Stretch | None = None
        self.has_outrun = False
        self._lately = deque[Stretch]()

    def add(self, at_s: float, times: Sequence[float]) -> Stretch:
        third = max(len(times) // 3, 1)
        new = Stretch(at_s, median(times[:third]), median(times[-third:]))
        first = self.first = self.first or new
        span_s = max(*first[1:], *new[1:]) - min(*first[1:], *new[1:])
        self.has_outrun |= span_s > 1.1 * (at_s - first.at_s) + IN_STEP_S
        self._lately.append(new)
        while len(self._lately) > 3 and self._lately[1].at_s <= at_s - _PROOF_S:
            self._lately.popleft()
        return new

    @property
    def lasted_s(self) -> float:
        return self._lately[-1].at_s - self.first.at_s if self.first else 0.0

    def has_caught_up(self, now_t: float, may_be_wrong: bool = True) -> bool:
        """Whether what was a recording now comes as a sensor gives it: its newest stretch is of the
        present and no further on than the clock, or it has kept step for a minute and its clock
        `may_be_wrong`."""
        if len(self._lately) < 2:
            return False
        first, before, new = self._lately[0], self._lately[-2], self._lately[-1]
        if abs(new.last_t - now_t) < PRESENT_S:
            moved_s = min(abs(new.last_t - t) for t in (new.first_t, before.last_t))
            return moved_s <= new.at_s - before.at_s + IN_STEP_S
        leads_s = [its.last_t - its.at_s for its in self._lately]
        is_long = may_be_wrong and len(leads_s) > 2 and new.at_s - first.at_s >= _PROOF_S
        return is_long and max(leads_s) - min(leads_s) <= IN_STEP_S
