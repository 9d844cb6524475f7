"""Which live AIS reports wait for a later step, and which of those proved wrong.

Only a report that misses its step waits, or one under way that has none, and with it the later ones
of its own vessel. It waits while its source is on trial. First reports wait for any vessel's
second, unless the source falls silent: its rows must be saved though nothing more may come.
"""

import math
import time
from collections import OrderedDict, deque
from enum import Enum, auto

from wakemap.readers.legs import LEG_S
from wakemap.readers.radar import Row
from wakemap.readers.steps import LONGEST_TRIAL_S, Steps

_SILENT_S, _PAUSES = (12.0, 60.0), 4
"""A silence lasts so many of the pauses that the source has made during a wait, within these."""
_RECALLED_FAULTS = 100
Key = tuple[float, float, float]
"""A report's t, vx and vy, which are the same in its batch."""


class Fate(Enum):
    SOUND = auto()
    WAITING = auto()
    WRONG = auto()


class Doubts:
    def __init__(self, steps: Steps) -> None:
        self._steps, self._vessels = steps, dict[int, Key]()
        self._heard_s = OrderedDict[Key, float]()
        self._wrong = deque[set[Key]](maxlen=_RECALLED_FAULTS)
        self._last_s, self._silent_s = -math.inf, _SILENT_S[0]
        self.gave_up = False
        """Whether reports have waited in vain since one was proved."""

    def __len__(self) -> int:
        return len(self._heard_s)

    def follow(self, row: Row, is_missed: bool) -> None:
        """After its steps have."""
        pause_s, self._last_s = time.monotonic() - self._last_s, time.monotonic()
        silent_s = min(max(self._silent_s, _PAUSES * pause_s), _SILENT_S[1])
        self._silent_s = silent_s if self._heard_s else _SILENT_S[0]
        self._settle()
        if is_missed or self._vessels.get(row[5]) in self._heard_s:
            self._vessels[row[5]] = key = row[0], row[3], row[4]
            if self._wait_s:
                self._heard_s.setdefault(key, time.monotonic())

    def fates(self, keys: list[Key]) -> list[Fate]:
        self._settle()
        fates = dict.fromkeys(self._heard_s.keys() & keys, Fate.WAITING)
        fates |= {key: Fate.WRONG for wrong in self._wrong for key in wrong.intersection(keys)}
        return [fates.get(key, Fate.SOUND) for key in keys]

    @property
    def _wait_s(self) -> float:
        steps, is_talking = self._steps, time.monotonic() < self._last_s + self._silent_s
        is_awaited = steps.awaits_second and steps.unproved_t < math.inf and not steps.is_wrong
        return LONGEST_TRIAL_S if steps.is_on_trial else LEG_S[1] * (is_awaited and is_talking)

    def _settle(self) -> None:
        steps, heard_s, since_s = self._steps, self._heard_s, time.monotonic() - self._wait_s
        if steps.is_wrong and heard_s:
            self._wrong.append(set(heard_s))
            heard_s.clear()
        while heard_s and next(iter(heard_s.values())) <= since_s:
            heard_s.popitem(last=False)
            self.gave_up = True
        self.gave_up &= steps.unproved_t < math.inf or steps.is_wrong or steps.is_on_trial
        if not heard_s:
            self._vessels.clear()
