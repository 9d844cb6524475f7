"""What the way to each address can carry.

    window = (1.5 least round trips + a moment) / gap

The *gap* is the time that one fragment takes on the narrowest link of the way. Two fragments of a
parcel come no closer together than that, unless jitter bunches them, while loss, queues and waits
for a fetch only part them further. So it is the lower quartile of the last few such intervals.
A queue lengthens the round trip, but not the least one, and so cannot widen the window.
"""

from collections import deque
from collections.abc import Callable
from typing import NamedTuple

from wakemap.replication import wire
from wakemap.replication.recent import remember

USUAL_WINDOW = 4  # 5 KB: a save waits 40 ms behind it at 1 Mbit/s.
_GAIN = 1.5  # Fetches wait for half of the window, and some are lost.
_LEAST_WINDOW = 2  # One fragment alone shows no gap.
_LEAST_GAP_S = 0.01  # 1 Mbit/s. A busy craft reads many at once, which shows no faster link.
_PRESUMED_GAP_S = 0.08  # 128 kbit/s.
_NARROW_GAP_S = 0.04  # 250 kbit/s.
_INTERVALS = 16
_SURE_INTERVALS = 3  # One or two may have waited for a fragment that was lost.
_MOST_WAYS = 1024  # Only a bound on memory.


class Times(NamedTuple):
    """Of a round trip."""

    least_s: float
    timeout_s: float


class _Gap:
    def __init__(self) -> None:
        self.intervals_s = deque[float](maxlen=_INTERVALS)
        self.s = 0.0

    def add(self, interval_s: float) -> None:
        self.intervals_s.append(interval_s)
        self.s = max(sorted(self.intervals_s)[(len(self.intervals_s) - 1) // 4], _LEAST_GAP_S)


class Paths:
    def __init__(self, times: Callable[[str | None], Times]) -> None:
        self.times = times
        self._gaps: dict[str, _Gap] = {}
        self._own = _Gap()
        """Between fragments of any parcels."""
        self._came_at = 0.0

    @property
    def are_narrow(self) -> bool:
        """All together."""
        return self._own.s > _NARROW_GAP_S and len(self._own.intervals_s) >= _SURE_INTERVALS

    def on_fragment(self, address: str, now: float, before: float | None) -> None:
        """A full one, and when the last of its parcel came."""
        if before is not None:
            remember(self._gaps, address, gap := self._gaps.get(address) or _Gap(), _MOST_WAYS)
            gap.add(now - before)
            self._own.add(now - self._came_at)
        self._came_at = now

    def gap_s(self, address: str) -> float:
        gap = self._gaps.get(address)
        return gap.s if gap else max(_PRESUMED_GAP_S, self._own.s)

    def window(self, address: str) -> int:
        """In fragments."""
        span_s = _GAIN * self.times(address).least_s + USUAL_WINDOW * _LEAST_GAP_S
        least = 1 if self.are_narrow else _LEAST_WINDOW if address in self._gaps else USUAL_WINDOW
        return min(max(round(span_s / self.gap_s(address)), least), wire.WIDEST_WINDOW)
