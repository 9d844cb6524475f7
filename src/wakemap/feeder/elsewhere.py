"""Finds the rows of vessels that another craft follows. If learned from, they would put a vessel
on the map twice, so they are only counted."""

from collections.abc import Hashable, Sequence

import numpy as np

from wakemap.readers.radar import Row
from wakemap.readers.reports import Mask

_MAX_KNOWN = 100_000
_SLOT_S = 30
"""A vessel under way reports at least so often."""
_GAPS, _MOST_SLOTS, _FADING = 4, 8, 0.9
"""A poor receiver misses many reports in a row, and its next row stands for up to two minutes. So
the vessel stays its craft's for a few of its longest recent gaps."""
_FORGET_S = 400.0
"""One at rest reports every three minutes."""


class FollowedElsewhere:
    def __init__(self) -> None:
        self._left_t, self._known = -1.0, set[Hashable]()
        """The last time of a row that was left; vessels sent, and slots in which one was left."""
        self._theirs_t: dict[int, float] = {}
        """Of each vessel whose last report was not learned from here."""
        self._gaps: dict[int, tuple[float, float]] = {}
        """Of each vessel, the time of the last row that was left, and the gap between such."""
        self._usual_s = self._pause_s = 0.0
        """A vessel's usual gap; and the longest recent one in which no row at all was left."""

    def judge(self, taken: Sequence[Row], left: Sequence[Row]) -> Mask:
        """For each of `taken`, which are in time order: whether it is a report that the vessel's
        own craft missed, or a radar's row of that vessel. While other craft count, any vessel's
        first report may be one."""
        if len(self._known) > _MAX_KNOWN:
            self._known, self._theirs_t, self._gaps = set(), {}, {}
        known, spare = self._known, []
        for t, *_, vessel, _ in left:
            self._note_left(t, vessel)
        self._theirs_t |= {row[5]: row[0] for row in left}
        until_t = self._left_t + min(_GAPS * self._pause_s, _MOST_SLOTS * _SLOT_S)
        for t, *_, vessel, mark in taken:
            if not mark:
                spare.append(abs(t - self._theirs_t.get(vessel, -np.inf)) < _FORGET_S)
                continue
            spare.append(t <= until_t and (vessel not in known or (vessel, t // _SLOT_S) in known))
            known.add(vessel)
            if not spare[-1]:
                self._theirs_t.pop(vessel, None)
        return np.array(spare, bool)

    def _note_left(self, t: float, vessel: int) -> None:
        last_t, gap_s = self._gaps.get(vessel, (-np.inf, 0.0))
        if t - last_t < 2 * _FORGET_S:
            gap_s = max(_FADING * gap_s, t - last_t)
            self._usual_s += (1 - _FADING) * (gap_s - self._usual_s)
        else:
            gap_s = self._usual_s
        if t - self._left_t < _SLOT_S:
            self._pause_s = max(_FADING * self._pause_s, t - self._left_t)
        self._gaps[vessel], self._left_t = (max(t, last_t), gap_s), max(t, self._left_t)
        slots = min(max(int(_GAPS * gap_s / _SLOT_S), 1), _MOST_SLOTS)
        self._known.update((vessel, t // _SLOT_S + by) for by in range(-1, slots + 1))
