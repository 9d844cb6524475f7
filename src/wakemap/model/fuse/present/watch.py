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
from wakemap.model.fuse.present.blackouts import blackouts
from wakemap.model.fuse.present.moves import moves
from wakemap.model.fuse.present.watchers import watchers
from wakemap.model.learn.moments import Ints
from wakemap.model.publish import body as bodies
from wakemap.model.publish import marks, pulses, watched
from wakemap.model.publish.watched import Watched
from wakemap.model.settings import present as settings

_RECENT = np.array([settings.RECENT_S])
_Stay = tuple[int, tuple[int, ...]]
"""A stream, and the numbers of the spans in which it was in other water."""


class Watch:
    """The arrays have a row for each stream, unless they say otherwise."""

    def __init__(self, held: Sequence[bytes], census: Census) -> None:
        heads = np.frombuffer(b"".join([b[: bodies.HEADER.itemsize] for b in held]), bodies.HEADER)
        count, stream, self.last_t = len(heads), census.stream, heads["last_t"]
        self.own_s = (self.last_t - heads["since_t"]).clip(0) + 1
        self._resumed_t, self._outage_s, self.behind_s = watched.told(census.records, stream, count)

        now, recent, usual = (np.bincount(stream, n, count) for n in pulses.vessels(census.records))
        dark_s = self._black_out(*blackouts(census, self.behind_s, usual.astype(float)))

        at, other = watchers(census, heads)
        seconds, reached_s = self._after(stream[at], other), np.zeros(len(stream))
        # A live stream may seem two of its batches behind, but not behind its relief.
        slack_s = 2 * _batch_s(heads, self.own_s, usual / recent.clip(1e-9))
        slack_s = slack_s.clip(settings.SLACK_S, settings.GAP_S)
        # The others may have watched side by side, or one after another.
        began_t = np.maximum(heads["since_t"], self._resumed_t) + self.behind_s
        gap_s = began_t[other] - (self.last_t + self.behind_s)[stream[at]]
        relief = (gap_s >= 0) & (gap_s <= settings.THIN_S)
        np.maximum.at(reached_s, at, seconds - slack_s[stream[at]] * ~relief)
        others_s = np.bincount(at, np.minimum(seconds, self.own_s[other]), len(stream))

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
        self.until_t, self.there_s = self.last_t[stream], self.own_s[stream].astype(float)
        """(c,) each: until when its own stream was in its water, and for how long."""
        self._shifts: list[tuple[list[int], Watched, Watched]] = []
        self._take_turns(heads, census, at, other, waited_s)
        self.left = self.until_t < self.last_t[stream]
        self.away_s = self.since(stream, self.until_t)
        self.water_s -= dark_s[stream] * (self.there_s == self.own_s[stream])

    def _black_out(self, stream: Ints, start_t: Ints, end_t: Ints) -> Floats:
        """Takes these times for outages of their streams. Returns each stream's seconds of them."""
        count, ago_s = len(self.last_t), self.last_t[stream] - (start_t, end_t)
        left = np.exp(-ago_s.clip(0) / _RECENT)
        self.dark_share = np.bincount(stream, left[1] - left[0], count)
        """How much of its recent pulse they have left empty."""
        for each, start, end in sorted(zip(stream, start_t, end_t, strict=True)):
            if self._resumed_t[each] < end <= self.last_t[each]:
                self._resumed_t[each], self._outage_s[each] = end, end - start
        dark_s = np.bincount(stream, end_t - start_t, count).astype(float)
        return dark_s * (dark_s < self.own_s)  # A clock that was put right may have left them.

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

    def _take_turns(
        self, heads: NDArray[np.void], census: Census, at: Ints, other: Ints, quiet_s: Floats
    ) -> None:
        """Where a stream or its watcher had outages, their spans in that water are laid over each
        other. `quiet_s` is how long each stream has watched on without rows."""
        stream, in_sight = census.stream, moves(census, heads, self._outage_s, (at, other))
        broken = (self._outage_s[stream[at]] > 0) | (self._outage_s[other] > 0)
        moved = np.flatnonzero(np.isin(stream, list(in_sight)) & (census.sums[:, 0] > 0))
        sets = defaultdict[int, list[int]](list, {component: [] for component in moved.tolist()})
        for component, watcher in np.c_[at, other][np.isin(at, at[broken])].tolist():
            sets[component].append(watcher)
        groups = defaultdict[tuple[_Stay, ...], list[int]](list)
        for component, others in sets.items():
            stays = (
                (
                    k,
                    tuple(np.flatnonzero(~in_sight[k][component]).tolist())
                    if k in in_sight
                    else (),
                )
                for k in (int(stream[component]), *others)
            )
            groups[tuple(stays)].append(component)

        @cache
        def its(k: int, elsewhere: tuple[int, ...], lag_s: int) -> tuple[Watched, list[int]]:
            records = census.records[census.starts[k] : census.starts[k + 1]]
            by_s, spans = int(self.behind_s[k]) - lag_s, Watched.of(heads[k], records).spans
            spans = [
                (a + by_s, b + by_s, 0) for n, (a, b, _) in enumerate(spans) if n not in elsewhere
            ]
            return Watched(spans), marks.of(records) * (0 not in elsewhere)

        for key, own in groups.items():
            lag_s = int(self.behind_s[home := key[0][0]])
            every, samples = zip(*(its(*stay, lag_s) for stay in key), strict=True)
            (together := Watched()).join([span for each in every for span in each.spans])
            relieved_s = float(together.since(every[0].now))
            if any(elsewhere for _, elsewhere in key):  # What was found so far took no note of it.
                self.until_t[own], self.there_s[own] = every[0].now, every[0].seconds
                stayed_s = np.maximum(np.minimum(self.after_s[own], relieved_s), quiet_s[home])
                self.after_s[own] = relieved_s if every[0].now < self.last_t[home] else stayed_s
                self.water_s[own] = every[0].seconds
            waited_s = (self.after_s[own] - relieved_s).clip(0)
            union_s = _seconds(every, samples, lag_s)
            self.water_s[own] = np.maximum(self.water_s[own], union_s + waited_s)
            # A stream that has left gives its mean for its pulse.
            fading = every[0] if every[0].now < self.last_t[home] else its(home, (), lag_s)[0]
            share = _recent_share(every[0], fading, together, census.records["first_t"][own])
            self.recent_share[own] = share * np.exp(-waited_s / _RECENT)
            self._shifts.append((own, every[0], together))


def _recent_share(own: Watched, fading: Watched, together: Watched, first_t: Ints) -> Floats:
    """Restates a pulse from the watch that it was `fading` by to that of its water, for traffic in
    its stream's `own` spans there that has been steady since it was first seen."""
    edges = np.array(own.spans)[:, :2, None].clip(first_t.clip(max=own.now - settings.THIN_S))
    shares = [
        np.diff(np.exp(-each.since(edges) / _RECENT), axis=1).sum(axis=(0, 1))
        / each.faded_all(_RECENT)
        for each in (together, fading)
    ]
    share: Floats = shares[0] / shares[1]
    return share


def _batch_s(heads: NDArray[np.void], own_s: Ints, slower: Floats) -> Floats:
    """The time that each stream's batches span: their mean, or less if the latest are smaller than
    its traffic explains, as after a file. Its rows now come so much `slower` than they did."""
    rows = (heads["rate"] + 2 * heads["jitter"]) / 16 * slower.clip(1)
    seconds: Floats = own_s * np.minimum(
        1 / heads["step"].clip(1), rows / heads["measurements"].clip(1)
    )
    return seconds


def _seconds(every: Sequence[Watched], samples: Sequence[list[int]], lag_s: int) -> float:
    """Of the union. A stream with a sample has more outages than it lists, so its first span is
    only as long as its earlier time."""
    listed, earlier_s = Watched(), 0
    for each, sample in zip(every, samples, strict=True):
        listed.join(each.spans[bool(sample) :])
        earlier_s += each.spans[0][1] - each.spans[0][0] if sample else 0
    samples = [sample for sample in samples if sample]
    return listed.seconds + (earlier_s and earlier_s * marks.new_share(samples, listed, lag_s))
