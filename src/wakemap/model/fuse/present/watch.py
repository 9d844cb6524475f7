"""For how long each stream's water has been watched. Time that nobody watched counts for nothing.

A stream's water is also watched by the streams whose box holds its middle. One that saw its vessels
leave has nothing to send, and watches on while the fleet does, for up to QUIET_S.
"""

from collections.abc import Sequence
from functools import lru_cache

import numpy as np

from wakemap.area import Floats
from wakemap.model.fuse.census import Census
from wakemap.model.learn.moments import Ints
from wakemap.model.publish import body as bodies
from wakemap.model.publish import pulses, watched
from wakemap.model.settings import present as settings


class Watch:
    """The arrays have a row for each stream."""

    def __init__(self, held: Sequence[bytes], census: Census) -> None:
        heads = np.frombuffer(b"".join([b[: bodies.HEADER.itemsize] for b in held]), bodies.HEADER)
        count, self.last_t = len(heads), heads["last_t"]
        self.own_s = (self.last_t - heads["since_t"]).clip(0) + 1
        told = watched.told(census.records, census.stream, count)
        self._resumed_t, self._outage_s, self.behind_s = told

        boxes = np.array([heads[edge] for edge in ("x0", "y0", "x1", "y1")], np.int32)
        own, other = _sharing(boxes.tobytes())
        seconds, reached_s = self._after(own, other), np.zeros(count)
        # A live stream may seem two of its batches behind.
        slack_s = (2 * self.own_s / heads["step"].clip(1)).clip(settings.SLACK_S, settings.GAP_S)
        # The others may have watched side by side, or one after another.
        np.maximum.at(reached_s, own, seconds - slack_s[own])
        self.after_s: Floats = np.minimum(
            reached_s, np.bincount(own, np.minimum(seconds, self.own_s[other]), count)
        )
        """Since its last row."""
        now, recent, _ = (
            np.bincount(census.stream, n, count) for n in pulses.vessels(census.records)
        )
        quiet = np.flatnonzero(watched.saw_them_leave(now, recent))
        seconds = np.minimum(self._after(quiet[:, None], np.arange(count)), self.own_s)
        waited_s = seconds.max(axis=1, initial=0).clip(0, settings.QUIET_S)
        self.after_s[quiet] = np.maximum(self.after_s[quiet], waited_s)
        self.water_s = self.own_s + self.after_s
        """In all."""
        np.maximum.at(self.water_s, own, self.water_s[other])

    def since(self, stream: Ints, t: Ints) -> Ints:
        """The seconds that these streams have watched, from these times of their own clocks on."""
        outage = self._resumed_t[stream], self._outage_s[stream]
        return watched.watched_since(t, self.last_t[stream], *outage)

    def _after(self, own: Ints, other: Ints) -> Ints:
        """From one stream's last row to another's."""
        lag_s = self.behind_s[own] - self.behind_s[other]
        return self.since(other, self.last_t[own] + lag_s)


@lru_cache(maxsize=1)
def _sharing(boxes: bytes) -> tuple[Ints, Ints]:
    """The pairs of streams of which the second's box holds the middle of the first's."""
    x0, y0, x1, y1 = np.frombuffer(boxes, np.int32).reshape(4, -1)
    x, y = (x0 + x1)[:, None], (y0 + y1)[:, None]
    holds = (2 * x0 <= x) & (x <= 2 * x1) & (2 * y0 <= y) & (y <= 2 * y1)
    np.fill_diagonal(holds, False)
    own, other = holds.nonzero()
    return own, other
