"""When some points were last watched, with a margin.

A moving sensor's visits are merged into stays, which no longer say which visit saw which water.
The last watch of a point is no later than the end of any stay that reaches it. It is no earlier
than the start of a stay that had it well in sight, or than the end of one that always had.
"""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from wakemap.area import Floats
from wakemap.model.learn.moments import Ints
from wakemap.model.publish import stays
from wakemap.model.settings import present as settings

_SURELY, _FRINGE, _ALWAYS = 0.15, 0.4, 0.99
"""Shares of a stay for which a point was in sight: see journal/last-watched.md."""


class Spans(NamedTuple):
    """Of each stay, as far as its stream has come."""

    start: Floats
    end: Floats
    broken: NDArray[np.bool_]

    @classmethod
    def of(cls, table: stays.Table, now: Floats) -> "Spans":
        """`now` is the time of each stay's stream."""
        start, end = np.minimum([table["start"], table["end"]], now)
        return cls(start, end, table["seconds"] < settings.UNBROKEN * (end - start))


class Visits:
    def __init__(self, spans: Spans, guessed_t: Floats) -> None:
        """`guessed_t` is each point's last other watch."""
        self._start, self._end, self._broken = spans
        self._best, self._low, self._high = np.array([guessed_t] * 3)
        self._first = np.full(len(guessed_t), np.inf)

    def add(self, point: Ints, stay: Ints, share: Floats) -> None:
        """From `Stays.covering`."""
        news = self._end[stay] > self._low[point]
        point, stay, share = point[news], stay[news], share[news]
        start, end = self._start[stay], self._end[stay]
        # Of several merged visits, the last has seldom been at the fringe of their water.
        np.maximum.at(
            self._best, point, np.where(self._broken[stay] & (share < _FRINGE), start, end)
        )
        surely = np.where(share > _ALWAYS, end, np.where(share > _SURELY, start, -np.inf))
        np.maximum.at(self._low, point, surely)
        np.maximum.at(self._high, point, end)
        np.minimum.at(self._first, point, start)

    def last(self) -> Floats:
        """(3, n): the best guess, and the margin's edges."""
        low = np.where(np.isfinite(self._low), self._low, self._first)
        return np.array([self._best, low, self._high])
