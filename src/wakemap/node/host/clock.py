"""The core's clock, which runs slower while the craft is short of processor time.

A starved craft would otherwise take its own delays for silent peers and a slow disk, and answer
them with pings, votes and new terms, which starve it further. On a slower clock every timeout
grows with the delays, and all periodic work shrinks. No rule of safety depends on any clock.
"""

import time
from bisect import bisect
from collections import deque
from collections.abc import Callable
from math import inf

from wakemap.node.host.crowding import Crowding

_HARMLESS_LAG_S = 0.03
"""A third of the shortest timeouts. The clock slows until ticks are only this late by it."""
_SLOWEST = 20.0
_OVERLOADED_LAG_S = 0.15
_LONGEST_SHED_S = 10.0
"""Others may be the cause of the lag, so that no refusal would ever end it."""
_SHED_FOR_A_FACTOR_S = 0.5
_AGES_WITHIN_S = 0.25


class Clock:
    def __init__(self, craft_here: Callable[[], int] = lambda: 1) -> None:
        """`craft_here` counts the fleet's craft on this machine."""
        self._real = self._now = time.monotonic()
        self._strain_s = 0.0
        self._crowding = Crowding(craft_here)
        self._lost = deque([(self._now, 0.0)], maxlen=10_000)
        """At some of its own times, how far it had fallen behind."""
        self.slowness = 1.0
        """Real seconds in each of its own."""
        self.lag_s = 0.0
        """How late the last few ticks were, in real seconds."""

    def now(self) -> float:
        return self._now + (time.monotonic() - self._real) / self.slowness

    def age_s(self, at: float) -> float:
        """The real seconds since one of its own times."""
        return time.monotonic() - at - self._lost[max(bisect(self._lost, (at, inf)) - 1, 0)][1]

    def on_tick(self, due_at: float) -> None:
        """One long pause is no shortage, so a single tick counts only so much."""
        self._now, self._real = self.now(), time.monotonic()
        if (lost_s := self._real - self._now) > self._lost[-1][1] + _AGES_WITHIN_S:
            self._lost.append((self._now, lost_s))
        late_s = max(self._now - due_at, 0.0) * self.slowness
        self.lag_s += (min(late_s, 0.4) - self.lag_s) * 0.3
        self._strain_s += (min(late_s, 3 * _HARMLESS_LAG_S * self.slowness) - self._strain_s) * 0.2
        self._crowding.on_tick(self._real)
        strain = self._strain_s / _HARMLESS_LAG_S
        self.slowness = min(max(strain, self._crowding.gives_way), _SLOWEST)

    def on_offer(self) -> float:
        """A sensor offers a batch. Returns for how long after a save fresh ones are refused."""
        self._crowding.on_offer()
        if self.lag_s > _OVERLOADED_LAG_S:
            return _LONGEST_SHED_S
        return (self._crowding.gives_way - 1) * _SHED_FOR_A_FACTOR_S
