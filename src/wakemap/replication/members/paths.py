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
NARROW_RTT_S = 0.005  # A ping and its reply take longer on any narrow radio.
_GAIN = 1.5  # Fetches wait for half of the window, and some are lost.
LEAST_WINDOW = 2  # One fragment alone shows no gap.
_LEAST_GAP_S = 0.01  # 1 Mbit/s. A busy craft reads many at once, which shows no faster link.
_PRESUMED_GAP_S = 0.08  # 128 kbit/s.
_NARROW_GAP_S = 0.04  # 250 kbit/s.
_JITTERY_S = 0.8  # A long round trip of a short link with half a second of jitter.
_INTERVALS = 16
_SURE_INTERVALS = 3  # One or two may have waited for a fragment that was lost.
_CROWDED_SHARE, _FULL_SHARE = 0.25, 0.6  # Of a radio's rate.
_LOAD_OVER_S = 5.0
_REPLIES_SHARE, _BOOKED_S = 0.7, 1.6  # Saves and pulls take the rest. A queue holds about a second.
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

    @property
    def is_thin(self) -> bool:
        return len(self.intervals_s) == _INTERVALS and min(self.intervals_s) > 2 * _PRESUMED_GAP_S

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
        self.booked_until = -inf
        """By then a narrow radio has sent the wholes that it was given."""

    @property
    def are_narrow(self) -> bool:
        """All together."""
        return self._own.s > _NARROW_GAP_S and len(self._own.intervals_s) >= _SURE_INTERVALS

    def is_near_and_narrow(self, address: str) -> bool:
        """Whether the radios at the two ends are all that limits that way."""
        is_narrow = self.are_narrow and address not in self.bridges
        return is_narrow and NARROW_RTT_S < self.times(address).least_s <= DISTANT_S

    def are_crowded(self, now: float) -> bool:
        """Narrow, and well used."""
        return self.are_narrow and any(self._use(now, way) > _CROWDED_SHARE for way in self._loads)

    def are_full(self, now: float) -> bool:
        """Inwards."""
        return self.are_narrow and self._use(now, outward=False) > _FULL_SHARE

    def _use(self, now: float, outward: bool) -> float:
        return self._load(now, outward) * self._own.s / (wire.FRAGMENT_BYTES + _HEADER_BYTES)

    def book(self, size: int, now: float) -> None:
        span_s = size / wire.FRAGMENT_BYTES * self._own.s / _REPLIES_SHARE
        self.booked_until = max(self.booked_until, now) + span_s

    def is_booked_up(self, now: float) -> bool:
        return self.booked_until > now + _BOOKED_S

    @property
    def own_queue_s(self) -> float:
        """Behind a fragment of each lane."""
        return wire.LANES * self._own.s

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
        is_thin = self._own.is_thin or self._gaps.get(address, self._own).is_thin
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

    def first_window(self, address: str, coming: int) -> int:
        """For a reply. Many craft may begin on one thin line at once, so a new way gets little.

        On a thin radio it shares its window with the parcels that are `coming`.
        """
        least_s = self.times(address).least_s
        if self.are_narrow and address not in self.bridges and least_s > NARROW_RTT_S:
            return 1
        if self._own.is_thin and coming:
            return max(self.window(address) // (1 + coming), 1)
        is_new = address not in self._gaps and address not in self.bridges
        return LEAST_WINDOW if is_new and least_s > DISTANT_S else self.window(address)
