"""A radio channel of a given rate, on which frames collide.

A sender waits while any craft in its range is sending, and then backs off at random. A receiver
that hears two frames at once gets neither, and nothing is sent again. There is no fading or
capture, and a frame disturbs only those who could have read it.
"""

from collections import deque
from collections.abc import Callable, Sequence
from dataclasses import dataclass, field
from functools import partial

from wakemap.lab.dst.world import Clock

PREAMBLE_S, BACK_OFF_S, MAC_BYTES = 0.0003, 0.00005, 36
_AT_ONCE_S = 0.0005
Sent = Callable[[list[int]], None]
"""Told which stations got the frame."""


@dataclass(slots=True)
class _Copy:
    reader: int
    whole: bool


@dataclass(slots=True)
class _Station:
    queue: deque[tuple[int, Sent]] = field(default_factory=deque)
    busy_until: float = 0.0
    receiving: _Copy = field(default_factory=lambda: _Copy(0, False))


class Channel:
    """`near` has those in each station's range, itself too. At `kbit` 0, nothing collides."""

    def __init__(self, clock: Clock, near: Sequence[list[int]], kbit: float, loss: float) -> None:
        self._clock, self.near, self.kbit, self._loss = clock, near, kbit, loss
        self._stations = [_Station() for _ in near]
        self.copies = self.lost = 0

    def send(self, sender: int, ip_bytes: int, sent: Sent) -> None:
        queue = self._stations[sender].queue
        queue.append((ip_bytes, sent))
        if len(queue) == 1:
            self._begin(sender)

    def _back_off(self, sender: int, wait_s: float) -> None:
        wait_s += BACK_OFF_S * self._clock.random.uniform(1, 32)
        self._clock.after(wait_s, partial(self._begin, sender))

    def _begin(self, sender: int) -> None:
        now, own = self._clock.now, self._stations[sender]
        if own.busy_until > now:
            return self._back_off(sender, own.busy_until - now)
        bits, draw = 8 * (own.queue[0][0] + MAC_BYTES), self._clock.random.random
        span_s = PREAMBLE_S + bits / self.kbit / 1000 if self.kbit else _AT_ONCE_S
        copies = [_Copy(i, i != sender and draw() >= self._loss) for i in self.near[sender]]
        for copy in copies if self.kbit else ():
            station = self._stations[copy.reader]
            if station.busy_until > now:
                copy.whole = station.receiving.whole = False
            if now + span_s > station.busy_until:
                station.busy_until, station.receiving = now + span_s, copy
        self._clock.after(span_s, partial(self._end, sender, copies))

    def _end(self, sender: int, copies: list[_Copy]) -> None:
        queue = self._stations[sender].queue
        _, sent = queue.popleft()
        if queue:
            self._back_off(sender, 0.0)
        readers = [copy.reader for copy in copies if copy.whole]
        self.copies += len(copies) - 1
        self.lost += len(copies) - 1 - len(readers)
        sent(readers)
