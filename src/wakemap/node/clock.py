"""The core's clock, which runs slower while the craft is short of processor time.

A starved craft would otherwise take its own delays for silent peers and a slow disk, and answer
them with pings, votes and new terms, which starve it further. On a slower clock every timeout
grows with the delays, and all periodic work shrinks. No rule of safety depends on any clock.
"""

import time

_HARMLESS_LAG_S = 0.03
"""A third of the shortest timeouts. The clock slows until ticks are only this late by it."""
_SLOWEST = 20.0


class Clock:
    def __init__(self) -> None:
        self._real = self._now = time.monotonic()
        self._strain_s = 0.0
        self.slowness = 1.0
        """Real seconds in each of its own."""
        self.lag_s = 0.0
        """How late the last few ticks were, in real seconds."""

    def now(self) -> float:
        return self._now + (time.monotonic() - self._real) / self.slowness

    def on_tick(self, due_at: float) -> None:
        """One long pause is no shortage, so a single tick counts only so much."""
        self._now, self._real = self.now(), time.monotonic()
        late_s = max(self._now - due_at, 0.0) * self.slowness
        self.lag_s += (min(late_s, 0.4) - self.lag_s) * 0.3
        self._strain_s += (min(late_s, 3 * _HARMLESS_LAG_S * self.slowness) - self._strain_s) * 0.2
        self.slowness = min(max(self._strain_s / _HARMLESS_LAG_S, 1.0), _SLOWEST)
