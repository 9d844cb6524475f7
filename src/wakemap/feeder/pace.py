"""How a live source's own times advance against the machine's uptime.

It is a *replay* from when they outrun the uptime until they have kept step with it for half a
minute. One leap among times that otherwise keep step is a step of its clock. At the start, a
vessel's first report shows nothing, since an autopilot begins with a list of old ones.
"""

import math

import numpy as np

from wakemap.area import Floats
from wakemap.batch import Batch

IN_STEP_S = 10.0
_WINDOW_S, _LONE_LEAP_S = 30.0, 120.0


class Pace:
    def __init__(self) -> None:
        self.is_replay = False
        self._began_s, self._vessels = math.inf, set[int]()
        self._lately = np.zeros((0, 3))
        """Each row of the window, and the last before it: its uptime, time, and if it counts."""

    def follow(self, rows: Batch, heard_s: Floats, is_history: bool) -> Floats:
        """Returns each advance of its newest time. All rows count if their dates show history."""
        new = np.c_[heard_s, rows.t, np.ones(len(rows))][order := np.lexsort((rows.t, heard_s))]
        self._began_s = min(self._began_s, new[0, 0])
        if new[0, 0] < self._began_s + _WINDOW_S and not is_history:
            new[:, 2] = list(map(self._knows, np.asarray(rows.track)[order].tolist()))
        first = self._lately[:, 0].searchsorted(heard_s.min() - _WINDOW_S)
        self._lately = np.r_[self._lately[max(first - 1, 0) :], new]
        uptime_s, t, counts = self._lately.T
        gaps_s: Floats = counts * np.diff(np.maximum.accumulate(t), prepend=t[:1])
        if len(new):
            elapsed_s, leap_s = np.ptp(uptime_s), gaps_s.max()
            ahead_s = gaps_s.sum() - elapsed_s
            leap_s *= np.count_nonzero(gaps_s) > 1 or (leap_s > _LONE_LEAP_S and not is_history)
            if ahead_s - leap_s > IN_STEP_S + elapsed_s / 10:
                self.is_replay = True
            elif min(abs(ahead_s), abs(ahead_s - leap_s)) <= IN_STEP_S:
                self.is_replay = False
        return gaps_s[len(t) - len(new) :]

    def _knows(self, vessel: int) -> bool:
        is_known = vessel in self._vessels
        self._vessels.add(vessel)
        return is_known
