"""For how long each component's water has been watched. No other time counts.

It is watched by its own stream and by its `watchers`. A stream that saw its vessels leave has
nothing to send, and watches on while the fleet does, for up to QUIET_S.
"""

from collections import defaultdict
from collections.abc import Sequence
from functools import cache

import numpy as np
from numpy.typing import NDArray

from wakemap.area import Floats
from wakemap.model.fuse.census import Census
from wakemap.model.fuse.present.watchers import watchers
from wakemap.model.learn.moments import Ints
from wakemap.model.publish import body as bodies
from wakemap.model.publish import pulses, watched
from wakemap.model.publish.watched import Watched
from wakemap.model.settings import present as settings

_RECENT = np.array([settings.RECENT_S])


class Watch:
    """The arrays have a row for each stream, unless they say otherwise."""

    def __init__(self, held: Sequence[bytes], census: Census) -> None:
        heads = np.frombuffer(b"".join([b[: bodies.HEADER.itemsize] for b in held]), bodies.HEADER)
        count, stream, self.last_t = len(heads), census.stream, heads["last_t"]
        self.own_s = (self.last_t - heads["since_t"]).clip(0) + 1
        self._resumed_t, self._outage_s, self.behind_s = watched.told(census.records, stream, count)

        at, other = watchers(census, heads)
        seconds, reached_s = self._after(stream[at], other), np.zeros(len(stream))
        # A live stream may seem two of its batches behind, but not behind its relief.
        slack_s = (2 * self.own_s / heads["step"].clip(1)).clip(settings.SLACK_S, settings.GAP_S)
        # The others may have watched side by side, or one after another.
        began_t = np.maximum(heads["since_t"], self._resumed_t) + self.behind_s
        gap_s = began_t[other] - (self.last_t + self.behind_s)[stream[at]]
        relief = (gap_s >= 0) & (gap_s <= settings.THIN_S)
        np.maximum.at(reached_s, at, seconds - slack_s[stream[at]] * ~relief)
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
        after, own, water = np.exp(
            -np.array([self.after_s, self.own_s[stream], self.water_s]) / _RECENT
        )
        self.recent_share: Floats = after * (1 - own) / (1 - water)
        """(c,): how much of the recent watch was its own stream's."""
        self._shifts: list[tuple[list[int], Watched, Watched]] = []
        self._take_turns(heads, census, at, other)

    def since(self, stream: Ints, t: Ints) -> Ints:
        """The seconds that these streams have watched, from these times of their own clocks on."""
        outage = self._resumed_t[stream], self._outage_s[stream]
        return watched.watched_since(t, self.last_t[stream], *outage)

    def _after(self, own: Ints, other: Ints) -> Ints:
        """From one stream's last row to another's."""
        return self.since(other, self.last_t[own] + self.behind_s[own] - self.behind_s[other])

    def relieved_s(self, t: Ints) -> Floats:
        """(c,): what others have watched in each one's stream's outages, from these times on."""
        seconds = np.zeros(len(t))
        for at, own, together in self._shifts:
            seconds[at] = together.since(t[at]) - together.since(own.now) - own.since(t[at])
        return seconds.clip(0)

    def _take_turns(self, heads: NDArray[np.void], census: Census, at: Ints, other: Ints) -> None:
        """Where a stream or its watcher had outages, their spans are laid over each other."""
        broken = (self._outage_s[census.stream[at]] > 0) | (self._outage_s[other] > 0)
        sets, groups = (
            defaultdict[int, list[int]](list),
            defaultdict[tuple[int, ...], list[int]](list),
        )
        for component, watcher in np.c_[at, other][np.isin(at, at[broken])].tolist():
            sets[component].append(watcher)
        for component, others in sets.items():
            groups[int(census.stream[component]), *others].append(component)

        @cache
        def its(stream: int, lag_s: int) -> Watched:
            records = census.records[census.starts[stream] : census.starts[stream + 1]]
            spans = Watched.of(heads[stream], records).spans
            return Watched([(start + lag_s, end + lag_s, 0) for start, end, _ in spans])

        for streams, own in groups.items():
            every = [its(k, int(self.behind_s[k] - self.behind_s[streams[0]])) for k in streams]
            (together := Watched()).join([span for each in every for span in each.spans])
            waited_s = (self.after_s[own] - together.since(every[0].now)).clip(0)
            self.water_s[own] = np.maximum(self.water_s[own], _seconds(every, together) + waited_s)
            share = together.faded(every[0].spans, _RECENT) / together.faded_all(_RECENT)
            self.recent_share[own] = share * np.exp(-waited_s / _RECENT)
            self._shifts.append((own, every[0], together))


def _seconds(every: list[Watched], together: Watched) -> float:
    """Before the outages that they list, they are taken to have overlapped as they have since, up
    to the end of the first to end. Without such a time, they are taken to have overlapped fully."""
    cut = [each.spans[0][1] for each in every if len(each.spans) > watched.LISTED_OUTAGES]
    if not cut:
        return together.seconds
    times = np.array([max(cut), min(each.now for each in every if each.now > max(cut))])
    since_s = np.array([each.since(times) for each in (together, *every)])
    earlier_s, both_s = [each.seconds for each in every] - since_s[1:, 0], since_s @ (1, -1)
    apart_s = earlier_s[both_s[1:] > 0].sum() * both_s[0] / both_s[1:].sum()
    return float(since_s[0, 0] + max(earlier_s.max(), apart_s))
