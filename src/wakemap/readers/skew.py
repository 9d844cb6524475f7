"""One time for the AIS of live receivers whose clocks disagree.

Each report has the time of whichever receiver gave it first, so a vessel's times would leap to and
fro, and pass for a replay. A report that two receivers date apart shows how far their clocks are
off. From then on, reports are dated by their arrival, on the clock that dated that report first.
"""

import math
import time
from collections import OrderedDict
from collections.abc import Hashable

from wakemap.readers.reports import REPEATED, Skip

_AGREE_S, _SLACK_S, _COPIES_WITHIN_S, _LAPSE_S = 5.0, 10.0, 30.0, 600.0


class Skew:
    def __init__(self) -> None:
        self._ahead_s = 0.0
        """Of the common time, from `time.monotonic()`."""
        self._spread_s, self._shown_s = 0.0, -math.inf
        """How far the clocks differ, and when that last showed."""
        self._firsts = OrderedDict[int, tuple[float, float, object]]()
        """The time, the arrival and the receiver of each recent report's first copy."""

    def dated(self, t: float, report: Hashable, receiver: object) -> float:
        """Raises `Skip` for another receiver's copy. `receiver` is None for a report that its
        vessel may truly repeat, as one at rest does."""
        if receiver is not None:
            self._compare(t, hash(report), receiver)
        return self._common(t)

    def _compare(self, t: float, report: int, receiver: object) -> None:
        now_s, firsts = time.monotonic(), self._firsts
        while firsts and now_s - next(iter(firsts.values()))[1] > _COPIES_WITHIN_S:
            firsts.popitem(last=False)
        first_t, first_s, by = firsts.setdefault(report, (t, now_s, receiver))
        if by == receiver or (apart_s := abs(t - first_t)) <= _AGREE_S:
            return
        if now_s - self._shown_s > _LAPSE_S:
            self._ahead_s, self._spread_s = first_t - first_s, 0.0
        self._spread_s, self._shown_s = max(self._spread_s, apart_s), now_s
        raise Skip(REPEATED, "The receivers' clocks disagree, so AIS is dated by its arrival.")

    def _common(self, t: float) -> float:
        """A time that is further off than the clocks differ is a replay's, or follows a step."""
        now_s = time.monotonic()
        if now_s - self._shown_s > _LAPSE_S:
            return t
        if abs(t - now_s - self._ahead_s) <= self._spread_s + _SLACK_S:
            return round(now_s + self._ahead_s, 3)
        self._ahead_s = max(self._ahead_s, t - now_s)
        return t
