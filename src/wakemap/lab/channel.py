"""One radio channel that all stations share, as an event simulation of 802.11's contention.

1. A sender waits for a gap of silence, and then for a random number of slots. It stops counting
   while it hears another, but takes one slot to notice that.
2. Frames that overlap at a receiver are all lost there, and a sender hears nothing.
3. A broadcast goes once. A unicast is acknowledged, and tried again with twice the window.
4. A full queue drops what is offered.

There is no fading or capture. The fast model of a fleet and the radios of real craft both use this.
"""

import math
from collections import deque
from collections.abc import Callable, Sequence
from dataclasses import dataclass, field
from functools import partial
from itertools import chain

from wakemap.lab.dst.world import Clock

Sent = Callable[[list[int]], None]
"""Told once which stations got the frame."""
_AT_ONCE_S = 0.0005
_ACK_BYTES = 14
_SERVICE_BITS = 14
_ROUNDING = 1e-4  # Of a slot or a symbol, so that sums of floats do not decide who is first.


@dataclass(frozen=True, slots=True)
class Timing:
    """The defaults are Wi-Fi HaLow's (802.11ah) on a channel of 1 MHz."""

    preamble_s: float = 560e-6
    symbol_s: float = 40e-6
    slot_s: float = 52e-6
    before_ack_s: float = 160e-6
    header_bytes: int = 38
    window: int = 16
    tries: int = 7
    queue: int = 64

    @property
    def gap_s(self) -> float:
        return self.before_ack_s + 2 * self.slot_s

    def lasts_s(self, frame_bytes: int, kbit: float) -> float:
        symbols = (_SERVICE_BITS + 8 * frame_bytes) / (1000 * kbit * self.symbol_s)
        return self.preamble_s + self.symbol_s * math.ceil(symbols - _ROUNDING)


HALOW = Timing()


@dataclass(slots=True)
class _Frame:
    ip_bytes: int
    sent: Sent | None
    to: int | None
    tried: int = 0

    def tell(self, readers: list[int]) -> None:
        sent, self.sent = self.sent, None
        if sent:
            sent(readers)


@dataclass(slots=True)
class _Copy:
    reader: int
    whole: bool


@dataclass(slots=True)
class Station:
    sent_bytes: int = 0
    """IP bytes, of every try."""
    on_air_s: float = 0.0
    """With headers and acknowledgements."""
    dropped: int = 0
    """Frames that found its queue full."""
    queue: deque[_Frame] = field(default_factory=deque)
    slots: int = 0
    """That it has yet to wait, once there is silence."""
    due: float = -math.inf
    """When it sends if the silence lasts. Unless it is waiting to, this is past."""
    busy_until: float = 0.0
    """As it senses the channel."""
    noisy_until: float = 0.0
    receiving: _Copy = field(default_factory=lambda: _Copy(0, False))


class Channel:
    """`near` has those that hear each station. At `kbit` 0, frames take no air time.

    `disturbed` has those that are too far to read or sense a station, but lose what it overlaps.
    `loss` is the share of copies that are lost besides.
    """

    def __init__(
        self,
        clock: Clock,
        near: Sequence[Sequence[int]],
        kbit: float,
        loss: float,
        timing: Timing = HALOW,
    ) -> None:
        self._clock, self.timing = clock, timing
        self.near, self.kbit, self.loss = near, kbit, loss
        self.disturbed: Sequence[Sequence[int]] = ()
        self.stations = [Station() for _ in near]
        self.copies = self.lost = 0
        """Of frames, at the stations for which they were meant."""

    def send(self, sender: int, ip_bytes: int, sent: Sent, to: int | None = None) -> None:
        """To all in range, or else `to` one station."""
        station = self.stations[sender]
        if len(station.queue) >= self.timing.queue and self.kbit:
            station.dropped += 1
            return sent([])
        station.queue.append(_Frame(ip_bytes, sent, to))
        if len(station.queue) == 1:
            self._contend(sender)

    def _contend(self, sender: int) -> None:
        own, now, timing = self.stations[sender], self._clock.now, self.timing
        own.due = now
        if self.kbit:
            own.slots = self._clock.random.randrange(timing.window << own.queue[0].tried)
            own.due = max(now, own.busy_until + timing.gap_s) + own.slots * timing.slot_s
        self._clock.after(own.due - now, partial(self._begin, sender, own.due))

    def _begin(self, sender: int, due: float) -> None:
        own, timing = self.stations[sender], self.timing
        if own.due > due:
            return self._clock.after(
                own.due - self._clock.now, partial(self._begin, sender, own.due)
            )
        frame, own.due = own.queue[0], -math.inf
        frame.tried += 1
        own.sent_bytes += frame.ip_bytes
        span_s = self._span_s(frame.ip_bytes + timing.header_bytes)
        copies = self._emit(sender, span_s, 0.0 if frame.to is None else self._ack_wait_s())
        self._clock.after(span_s, partial(self._end, sender, copies))

    def _span_s(self, frame_bytes: int) -> float:
        return self.timing.lasts_s(frame_bytes, self.kbit) if self.kbit else _AT_ONCE_S

    def _ack_wait_s(self) -> float:
        return self.timing.before_ack_s + self._span_s(_ACK_BYTES)

    def _emit(self, sender: int, span_s: float, reserved_s: float = 0.0) -> list[_Copy]:
        """Those that hear it also keep silent for `reserved_s` after it."""
        now, draw = self._clock.now, self._clock.random.random
        copies = [_Copy(i, draw() >= self.loss) for i in self.near[sender] if i != sender]
        if not self.kbit:
            return copies
        self.stations[sender].on_air_s += span_s
        for i in (sender, *(copy.reader for copy in copies)):
            self._defer(self.stations[i], now + span_s + reserved_s, at_once=i == sender)
        deaf = (sender, *self.disturbed[sender]) if self.disturbed else (sender,)
        for copy in chain(copies, (_Copy(i, False) for i in deaf)):
            station = self.stations[copy.reader]
            if station.noisy_until > now:
                copy.whole = station.receiving.whole = False
            if now + span_s > station.noisy_until:
                station.noisy_until, station.receiving = now + span_s, copy
        return copies

    def _defer(self, station: Station, until: float, at_once: bool) -> None:
        station.busy_until = max(station.busy_until, until)
        if not station.queue or station.due < self._clock.now:
            return
        slot_s = self.timing.slot_s
        left = (station.due - self._clock.now) / slot_s - (not at_once)
        if left > -_ROUNDING:
            station.slots = min(station.slots, math.ceil(left - _ROUNDING))
            again = station.busy_until + self.timing.gap_s + station.slots * slot_s
            station.due = max(station.due, again)

    def _end(self, sender: int, copies: list[_Copy]) -> None:
        frame = self.stations[sender].queue[0]
        meant = [copy for copy in copies if frame.to in (None, copy.reader)]
        readers = [copy.reader for copy in meant if copy.whole]
        self.copies += len(meant)
        self.lost += len(meant) - len(readers)
        if frame.to is None:
            self._finish(sender, readers)
        elif readers:
            self._clock.after(self.timing.before_ack_s, partial(self._ack, frame.to, sender))
            frame.tell(readers)
        else:
            self._clock.after(self._ack_wait_s(), partial(self._judge, sender, []))

    def _ack(self, reader: int, sender: int) -> None:
        copies = self._emit(reader, span_s := self._span_s(_ACK_BYTES))
        self._clock.after(span_s, partial(self._judge, sender, copies))

    def _judge(self, sender: int, acks: list[_Copy]) -> None:
        acked = any(copy.reader == sender and copy.whole for copy in acks)
        if acked or self.stations[sender].queue[0].tried == self.timing.tries:
            self._finish(sender, [])
        else:
            self._contend(sender)

    def _finish(self, sender: int, readers: list[int]) -> None:
        queue = self.stations[sender].queue
        frame = queue.popleft()
        if queue:
            self._contend(sender)
        frame.tell(readers)
