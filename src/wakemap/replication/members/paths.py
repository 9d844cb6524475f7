"""What the way to each address can carry.

    window = (1.5 least round trips + a moment) / gap

The *gap* is the time that one fragment takes on the narrowest link of the way. Two fragments of a
parcel come no closer together than that, unless jitter bunches them, while loss, queues and waits
for a fetch only part them further. So it is the lower quartile of the last few such intervals.
A queue lengthens the round trip, but not the least one, and so cannot widen the window.

Jitter and loss can make a few intervals far too long. Other links would make up for that, but
nothing does for a bridge, so its window is at least that of the presumed rate. That ends once all
of its intervals are long: such a window would overflow the queue of a thin link.
"""

from collections import deque
from collections.abc import Callable
from math import exp, inf
from typing import NamedTuple

from wakemap.replication import wire
from wakemap.replication.recent import remember
from wakemap.replication.wire import USUAL_WINDOW

DISTANT_S = 0.25  # Of a round trip.
_GAIN = 1.5  # Fetches wait for half of the window, and some are lost.
LEAST_WINDOW = 2  # One fragment alone shows no gap.
_LEAST_GAP_S = 0.01  # 1 Mbit/s. A busy craft reads many at once, which shows no faster link.
_PRESUMED_GAP_S = 0.08  # 128 kbit/s.
_NARROW_GAP_S = 0.04  # 250 kbit/s.
_JITTERY_S = 0.8  # A long round trip of a short link with half a second of jitter.
_INTERVALS = 16
_SURE_INTERVALS = 3  # One or two may have waited for a fragment that was lost.
_CROWDED_SHARE = 0.25  # Of a radio's rate.
_LOAD_OVER_S = 5.0
_HEADER_BYTES = 47  # IP and UDP, and the cipher's.
_MOST_WAYS = 1024  # Only a bound on memory.


class Times(NamedTuple):
    """Of a round trip."""

    least_s: float
    timeout_s: float


class _Gap:
    def __init__(self) -> None:
        self.intervals_s = deque[float](maxlen=_INTERVALS)
        self.s = 0.0

    def add(self, interval_s: float, sent_together: bool) -> None:
        if sent_together or interval_s < self.s:
            self.intervals_s.append(interval_s)
            self.s = max(sorted(self.intervals_s)[(len(self.intervals_s) - 1) // 4], _LEAST_GAP_S)


class Paths:
    def __init__(self, times: Callable[[str | None], Times]) -> None:
        self.times = times
        self._gaps: dict[str, _Gap] = {}
        self.bridges: set[str | None] = set()
        self._own = _Gap()
        """Between fragments of any parcels."""
        self._came_at = 0.0
        self._loads = {True: (0.0, -inf), False: (0.0, -inf)}
        """Outward and inward: the bytes a second, as of when."""

    @property
    def are_narrow(self) -> bool:
        """All together."""
        return self._own.s > _NARROW_GAP_S and len(self._own.intervals_s) >= _SURE_INTERVALS

    def are_crowded(self, now: float) -> bool:
        """Narrow, and well used."""
        if not self.are_narrow:
            return False
        bytes_s = max(self._load(now, outward) for outward in self._loads)
        return bytes_s * self._own.s > _CROWDED_SHARE * (wire.FRAGMENT_BYTES + _HEADER_BYTES)

    def _load(self, now: float, outward: bool) -> float:
        bytes_s, at = self._loads[outward]
        return bytes_s * exp((at - now) / _LOAD_OVER_S)

    def count(self, size: int, now: float, outward: bool) -> None:
        if self.are_narrow:
            bytes_s = self._load(now, outward) + (size + _HEADER_BYTES) / _LOAD_OVER_S
            self._loads[outward] = bytes_s, now

    def on_fragment(self, address: str, now: float, before: float | None, together: bool) -> None:
        """A full one; when the last of its parcel came; and whether the two were sent together."""
        if before is not None and (gap := self._gaps.get(address) or (together and _Gap())):
            remember(self._gaps, address, gap, _MOST_WAYS)
            gap.add(now - before, together)
            self._own.add(now - self._came_at, together)
        self._came_at = now

    def gap_s(self, address: str) -> float:
        gap = self._gaps.get(address)
        return gap.s if gap else max(_PRESUMED_GAP_S, self._own.s)

    def has_room(self, address: str) -> bool:
        """Whether it is a bridge, and may have half of the presumed rate."""
        intervals_s = gap.intervals_s if (gap := self._gaps.get(address)) else ()
        is_thin = len(intervals_s) == _INTERVALS and min(intervals_s) > 2 * _PRESUMED_GAP_S
        return address in self.bridges and not is_thin

    def queue_s(self, address: str) -> float:
        """The most that a window each way can add to a round trip."""
        return 2 * max(self.window(address), LEAST_WINDOW) * self.gap_s(address)

    def window(self, address: str) -> int:
        """In fragments."""
        least_s, timeout_s = self.times(address)
        span_s = _GAIN * least_s + USUAL_WINDOW * _LEAST_GAP_S
        least = 1 if self.are_narrow else LEAST_WINDOW if address in self._gaps else USUAL_WINDOW
        if self.has_room(address):
            presumed = max(span_s, min(timeout_s, _JITTERY_S)) / _PRESUMED_GAP_S
            least = max(USUAL_WINDOW, int(presumed))
        return min(max(round(span_s / self.gap_s(address)), least), wire.WIDEST_WINDOW)

    def first_window(self, address: str) -> int:
        """For a reply. Many craft may begin on one thin line at once, so a new way gets little."""
        is_new = address not in self._gaps and address not in self.bridges
        is_distant = self.times(address).least_s > DISTANT_S
        return LEAST_WINDOW if is_new and is_distant else self.window(address)
