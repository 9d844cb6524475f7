"""For how long each component's water has been watched. No other time counts.

It is watched by its own stream, and by each whose own traffic has sailed in the squares that hold
most of it. So a row tells only of its square. A stream that saw its vessels leave has nothing to
send, and watches on while the fleet does, for up to QUIET_S.
"""

from collections.abc import Sequence

import numpy as np

from wakemap.area import Floats
from wakemap.model.fuse.census import Census
from wakemap.model.fuse.grouping import sum_by_pair
from wakemap.model.learn import moments
from wakemap.model.learn.moments import Ints
from wakemap.model.publish import body as bodies
from wakemap.model.publish import pulses, watched
from wakemap.model.settings import present as settings

_MOST_WATCHERS = 8
"""Of a square, the latest. It bounds the pairs where all craft roam."""


class Watch:
    """The arrays have a row for each stream, but for `after_s` and `water_s`."""

    def __init__(self, held: Sequence[bytes], census: Census) -> None:
        heads = np.frombuffer(b"".join([b[: bodies.HEADER.itemsize] for b in held]), bodies.HEADER)
        count, stream, self.last_t = len(heads), census.stream, heads["last_t"]
        self.own_s = (self.last_t - heads["since_t"]).clip(0) + 1
        self._resumed_t, self._outage_s, self.behind_s = watched.told(census.records, stream, count)

        at, other = self._watchers(census, heads)
        seconds, reached_s = self._after(stream[at], other), np.zeros(len(stream))
        # A live stream may seem two of its batches behind.
        slack_s = (2 * self.own_s / heads["step"].clip(1)).clip(settings.SLACK_S, settings.GAP_S)
        # The others may have watched side by side, or one after another.
        np.maximum.at(reached_s, at, seconds - slack_s[stream[at]])
        others_s = np.bincount(at, np.minimum(seconds, self.own_s[other]), len(stream))

        now, recent, _ = (np.bincount(stream, n, count) for n in pulses.vessels(census.records))
        quiet, waited_s = np.flatnonzero(watched.saw_them_leave(now, recent)), np.zeros(count)
        seconds = np.minimum(self._after(quiet[:, None], np.arange(count)), self.own_s)
        waited_s[quiet] = seconds.max(axis=1, initial=0).clip(0, settings.QUIET_S)

        self.after_s: Floats = np.maximum(np.minimum(reached_s, others_s), waited_s[stream])
        """(c,): since its stream's last row."""
        self.water_s = self.own_s[stream] + self.after_s
        """(c,): in all."""
        np.maximum.at(longest_s := np.zeros(count), stream, self.water_s)
        np.maximum.at(self.water_s, at, longest_s[other])

    def since(self, stream: Ints, t: Ints) -> Ints:
        """The seconds that these streams have watched, from these times of their own clocks on."""
        outage = self._resumed_t[stream], self._outage_s[stream]
        return watched.watched_since(t, self.last_t[stream], *outage)

    def _after(self, own: Ints, other: Ints) -> Ints:
        """From one stream's last row to another's."""
        return self.since(other, self.last_t[own] + self.behind_s[own] - self.behind_s[other])

    def _watchers(self, census: Census, heads: np.ndarray) -> tuple[Ints, Ints]:
        """Pairs of a component and another stream that watches its water."""
        at, square, seconds, track_m = census.squares
        at, square = at.astype(np.int64), square.astype(np.int64)
        squares, streams, sailed_m = sum_by_pair(square, census.stream[at], track_m)
        sailed = sailed_m >= settings.SAILED_M * np.minimum(
            self.own_s[streams] / settings.RECENT_S, 1
        )
        squares, streams = squares[sailed], streams[sailed]
        streams = streams[np.lexsort((-(self.last_t + self.behind_s)[streams], squares))]
        first = squares.searchsorted(square)
        many = np.minimum(squares.searchsorted(square, "right") - first, _MOST_WATCHERS)
        other, at, seconds = (
            streams[moments.runs(first, many)],
            at.repeat(many),
            seconds.repeat(many),
        )
        foreign = other != census.stream[at]
        at, other, shared_s = sum_by_pair(at[foreign], other[foreign], seconds[foreign])
        # Neighbours share the squares along their border, but not their boxes.
        x, y = moments.leaf_index(census.sums[at, 1:3] / census.sums[at, :1]).T
        x0, y0, x1, y1 = (heads[edge][other] for edge in ("x0", "y0", "x1", "y1"))
        most = (2 * shared_s > census.sums[at, 0]) & (x0 <= x) & (x <= x1) & (y0 <= y) & (y <= y1)
        return at[most], other[most]
