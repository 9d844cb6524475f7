"""Finds out whether a radio is faster than its craft was told, so that a backlog can use that.

A long frame asks one neighbour for an echo at once. Both frames took no longer than the round trip,
so delays of any kind can only make the rate seem lower. The next probe tells the neighbours, who
would else take such frames for a full channel. They do not pass it on, and it soon lapses.
"""

from wakemap.replication.part import Part, Shared
from wakemap.replication.spread import frames
from wakemap.replication.spread.airtime import MOST_PROVED_KBIT, PROVED_FOR_S, Airtime
from wakemap.replication.spread.neighbours import Neighbour

_APART_S, _MOST_APART_S = 0.5, 8.0  # The wait doubles with each probe that proves nothing.


class Probing(Part):
    def __init__(self, shared: Shared, airtime: Airtime) -> None:
        super().__init__(shared)
        self._airtime = airtime
        self._sent_at = self._proved_at = shared.io.now
        self._apart_s = _APART_S
        self._stamp = self._kbit = self.frame_bytes = 0
        """The last is of the frame that had the last probe."""

    def probe(self, neighbour: Neighbour) -> frames.Probe | None:
        """If one is due."""
        now = self._io.now
        if now < self._sent_at + self._apart_s:
            return None
        self._sent_at, self._apart_s = now, min(2 * self._apart_s, _MOST_APART_S)
        self._stamp, self.frame_bytes = self._io.random.getrandbits(32), 0
        self._kbit *= now < self._proved_at + PROVED_FOR_S
        return frames.Probe(neighbour.craft, self._stamp, self._kbit)

    def on_echo(self, echo: frames.Echo) -> None:
        now, radio = self._io.now, self._airtime.radio
        sent_bytes = self.frame_bytes + 2 * radio.overhead_bytes
        kbit = min(8e-3 * sent_bytes / max(now - self._sent_at, 1e-6), MOST_PROVED_KBIT)
        if echo.stamp == self._stamp and kbit > radio.kbit:
            self._apart_s = _APART_S
            if kbit >= self._kbit:
                self._kbit, self._proved_at = int(kbit), now
                self._airtime.on_proved(now, kbit)
