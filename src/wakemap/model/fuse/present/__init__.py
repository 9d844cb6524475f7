"""The present: the long run, corrected by the pulses as far as their vessels make them credible.

    traffic   a hierarchical credibility model (Jewell 1975): harbour, then pattern, then piece
    speed     a Gaussian process of its change, in `speeds`
    silence   `pulses.patience_s`, in the time that `watch` counts

No clock is read: time is what the streams have reached.
"""

from collections.abc import Sequence
from functools import cached_property

import numpy as np
from numpy.typing import NDArray

from wakemap.area import Floats
from wakemap.model.fuse.census import Census
from wakemap.model.fuse.present import speeds
from wakemap.model.fuse.present.watch import Watch
from wakemap.model.learn.moments import Ints
from wakemap.model.publish import pulses
from wakemap.model.publish.body import STRAY
from wakemap.model.settings import present as settings


class Present:
    """The arrays have a row for each of the c components of `census`."""

    def __init__(self, held: Sequence[bytes], census: Census, labels: Ints) -> None:
        """`labels` has each component's pattern, or -1."""
        self._records, self._stream, self._labels = census.records, census.stream, labels
        self._watch, self._cells_s = Watch(held, census), census.sums[:, 0]
        self._changes: dict[int, tuple[Ints, speeds.Change | None]] = {}

        _, x, y, u, v, xx, xy, yy, _, _, uu, _, _, uv, vv = census.sums.T / self._cells_s.clip(1e-9)
        speed2 = u * u + v * v + 1e-6
        along2 = (u * u * xx + 2 * u * v * xy + v * v * yy - (u * x + v * y) ** 2) / speed2
        self._xy, self._speed = np.column_stack([x, y]), np.sqrt(speed2)
        self._length_m = np.sqrt(12 * along2.clip(0)) + settings.LEAST_LENGTH_M
        spread = (u * u * uu + 2 * u * v * uv + v * v * vv) / speed2**2 - 1
        self._spread = spread.clip(settings.LEAST_SPREAD, 1)

        records, watch, stream = self._records, self._watch, self._stream
        self._speeds, self._track_m = pulses.speeds(records).T, self._cells_s * self._speed
        passes = np.maximum(records["vessels"], self._track_m / self._length_m)
        began_s = watch.since(stream, records["first_t"])
        life_s = began_s - watch.since(stream, records["last_t"])
        # Its traffic may also have passed while other streams had the watch.
        first_t = records["first_t"] + watch.behind_s[stream]
        began_t = first_t.max(initial=0) - _latest(labels + 1, (first_t.max(initial=0) - first_t))
        whole_s = self._last_t(labels + 1) + watch.behind_s[stream] - began_t[labels + 1]
        others_s = np.minimum(whole_s - life_s, watch.water_s - watch.own_s[stream]).clip(0)
        passes = passes * (1 + others_s * (labels >= 0) / life_s.clip(settings.EPISODE_S))
        self._vessels = np.array(pulses.vessels(records))
        self._history = pulses.silence_s(records), life_s, passes
        others_s = watch.relieved_s(records["first_t"]) + watch.after_s
        self.age_s = _latest(labels + 1, began_s + others_s.astype(np.int64))[1:]
        """For how long each pattern's water has been watched since it began."""
        self.left = watch.left
        """(c,): whether its craft has moved away, so that its silence tells nothing."""
        self.dormant = self._are_dormant(labels + 1)[1:]

    def vessels(self, long_run: bool) -> Floats:
        """(c,): how many to expect under way."""
        return self._usual if long_run else self._expected

    def rates(self, long_run: bool) -> Floats:
        """(c,): a cell's seconds times this are the vessels to expect in it."""
        return self.vessels(long_run) / self._cells_s.clip(1e-9) * ~self._false

    def speed(self, pattern: int, x: Floats, y: Floats) -> tuple[Floats, Floats, float, float]:
        """The log of its speed now over the long run's, and the variance of that. Then the variance
        of log speed that its changes have added to the long run's spread, and the speed of its
        fastest piece now."""
        at, change = self._change(pattern)
        steps, seconds = pulses.drift_steps(self._records[at]), self._cells_s[at]
        drift = (steps + (steps > 0) / 2) * pulses.DRIFT_STEP  # It was rounded down.
        drifted = drift**2 @ seconds / seconds.sum()
        mean, variance = change.at(np.column_stack([x, y])) if change else np.zeros((2, len(x)))
        fastest = (self._speed[at] * np.exp(self._speeds[:, at].max(axis=0))).max()
        return mean, variance, float(drifted), float(fastest)

    def faster(self, pattern: int) -> float:
        """Its mean speed now, over the long run's."""
        at = self._change(pattern)[0]
        speed, usual = self._speed[at], self._usual[at]
        ratio, kept = np.exp(self.speed(pattern, *self._xy[at].T)[0]), usual * ~self._gone[at]
        kept += 1e-12
        return float(kept @ (speed * ratio) / kept.sum() * usual.sum() / (usual @ speed))

    def trust(self, pattern: int) -> tuple[float, bool]:
        """A factor on the weight of its cells, which lag the pulses while they are coarse. Then
        whether any of its water was watched by one stream after another."""
        at, watch = np.flatnonzero(self._labels == pattern), self._watch
        fuller = self._usual[at] @ watch.water_s[at] / self._cells_s[at].sum()
        others_s = (watch.water_s[at] - watch.own_s[self._stream[at]]).max()
        return fuller, bool(others_s > settings.RECENT_S)

    @cached_property
    def _false(self) -> NDArray[np.bool_]:
        """The strays of a sensor whose many rows have shown neither a vessel nor a flow."""
        stray, stream = self._records["id"] == STRAY, self._stream
        nearly_all = (
            self._cells_s > settings.FALSE_SHARE * np.bincount(stream, self._cells_s)[stream]
        )
        return stray & nearly_all & (self._records["count"] >= settings.FALSE_ROWS)

    def _last_t(self, groups: Ints) -> Ints:
        """When each one's group was last seen, by its own clock."""
        behind_s = self._watch.behind_s[self._stream]
        seen_t = (self._records["last_t"] + behind_s) * (self._cells_s > 0)
        return _latest(groups, seen_t)[groups] - behind_s

    def _are_dormant(self, groups: Ints) -> NDArray[np.bool_]:
        """For each group. Those whose water was watched since its last vessel vote, by weight."""
        watch, stream, last_t = self._watch, self._stream, self._last_t(groups)
        after_s = watch.after_s - (last_t - watch.until_t).clip(0)
        silent_s = (watch.since(stream, last_t) - watch.away_s).clip(0)
        silent_s = silent_s + watch.relieved_s(last_t) + after_s
        late = silent_s > pulses.patience_s(*self._history, settings.QUIET_S)
        votes = np.where(late, 1, -1) * (silent_s > settings.LEAST_SILENCE_S)
        return np.bincount(groups, votes * self._cells_s, 1) > 0

    @cached_property
    def _gone(self) -> NDArray[np.bool_]:
        """A piece is dormant with its pattern or, if it has none, with all its stream's traffic.
        A large one also by itself, if its pattern goes on without it."""
        watch, stream, labels = self._watch, self._stream, self._labels
        beside_s = np.maximum(watch.since(stream, self._last_t(labels + 1)), watch.away_s)
        silent_s = watch.since(stream, self._records["last_t"])
        silent_s = silent_s - np.where(labels < 0, watch.away_s - watch.after_s, beside_s)
        gone = np.where(
            labels < 0, self._are_dormant(stream)[stream], np.r_[self.dormant, 0][labels]
        )
        late = silent_s > pulses.patience_s(*self._history)
        return (gone > 0) | late & (self._track_m >= settings.TELLING_M)

    @cached_property
    def _usual(self) -> Floats:
        """Vessels present in the long run, with what coarse cells hold back."""
        seconds = self._vessels[2] * self._watch.own_s[self._stream]
        seconds = np.maximum(seconds, self._cells_s) * (self._cells_s > 0)
        return seconds / self._watch.water_s

    @cached_property
    def _shares(self) -> Floats:
        """(2, c): how much of the watch over its water was its own stream's, now and recently."""
        watch = self._watch
        shares = np.array([np.exp(-watch.after_s / settings.NOW_S), watch.recent_share])
        return shares * (self._cells_s > 0)

    @cached_property
    def _expected(self) -> Floats:
        """The usual ones, corrected in turn at each level of CREDIBILITY, for each group there:

        expected <- z seen + (1 - z) expected
        z = n / (n + credible),    n = seen + max(expected, usual)
        """
        expected, own = self._usual * ~self._gone, np.arange(len(self._labels))
        # A new lane's usual traffic is that of its own life, however old the map is.
        life_s = np.r_[self.age_s, np.inf][self._labels].clip(settings.RECENT_S)
        expected *= np.maximum(self._watch.water_s / life_s, 1)
        pattern = np.where(self._labels < 0, len(self.dormant) + own, self._labels)
        levels = {"harbour": 0 * own, "pattern": pattern, "piece": own}
        watch, pulsed = self._watch, self._vessels[:2].copy()
        pulsed[1] += self._usual * watch.dark_share[self._stream]
        pulsed = np.where(self.left, self._usual * watch.water_s / watch.there_s, pulsed)
        seen = dict(zip(("now", "recent"), pulsed * self._shares * ~self._gone, strict=True))
        for pulse, level, credible in settings.CREDIBILITY:
            groups = levels[level]
            new, old = np.bincount(groups, seen[pulse]), np.bincount(groups, expected) + 1e-12
            n = new + np.maximum(old, np.bincount(groups, self._usual))
            expected *= (1 + (new / old - 1) * n / (n + credible))[groups]
        return expected

    def _change(self, pattern: int) -> tuple[Ints, speeds.Change | None]:
        """A pattern's components, and how its speed has changed."""
        if pattern not in self._changes:
            at = np.flatnonzero(self._labels == pattern)
            observed, vessels, window_s = (each.take(at, -1) for each in self._pulsed)
            spread = float(self._usual[at] @ self._spread[at] / self._usual[at].sum())
            change = speeds.fit(self._xy.take(at, 0), observed, vessels, spread, window_s.max())
            self._changes[pattern] = at, change
        return self._changes[pattern]

    @cached_property
    def _pulsed(self) -> tuple[Floats, Floats, Floats]:
        """(2, c) each, now and recently: the change of log speed, and the vessels that tell it.
        Then (c,), the span of the recent pulse."""
        groups, watch, stream, usual = self._labels + 1, self._watch, self._stream, self._usual
        speed, length_m = self._speed, self._length_m
        observed, vessels = self._speeds.copy(), self._vessels[:2] * self._shares

        def total(values: Floats | None) -> Floats:
            return np.bincount(groups, values).astype(float)[groups]

        def most(values: Floats) -> Floats:
            np.maximum.at(found := np.full(len(self.dormant) + 1, -np.inf), groups, values)
            return found[groups]

        # A pulse is against its own piece's long run, and the map's is that of all pieces there:
        # of a stream that has ended, say.
        lately = self._vessels[1] * self._shares
        off = np.abs(lately - usual) > (usual + total(usual) / total(None)) / 6
        at = np.flatnonzero(total(off.any(axis=0)) * groups)
        weights = np.vstack([usual * ~self._gone, lately]).take(at, 1) + 1e-12
        squares = self._xy.T.take(at, 1) * (4 * total(usual)[at] / total(usual * length_m)[at])
        sums = speeds.sums_around(squares, groups[at], np.vstack([weights * speed[at], weights]))
        means = sums[:3] / sums[3:]
        observed[:, at] += np.log(means[1:] / means[0])

        # The same vessels pass through all the pieces, so new ones come only once a transit.
        memory_s = 2 * settings.RECENT_S
        window_s = (memory_s * np.tanh(watch.own_s / memory_s))[stream]  # A plain one as noisy.
        span_m = np.hypot(*(most(place) + most(-place) for place in self._xy.T))
        vessels[1] *= np.maximum(1, window_s * speed / (span_m + most(length_m)))
        last_t = (watch.last_t + watch.behind_s).astype(float)[stream]
        age_s = (most(last_t) - last_t - settings.PULSE_S).clip(0)
        vessels *= np.exp(-age_s / [[settings.NOW_S], [settings.RECENT_S]])
        return observed, vessels, window_s


def _latest(groups: Ints, t: Ints) -> Ints:
    latest = np.zeros(groups.max(initial=0) + 1, np.int64)
    np.maximum.at(latest, groups, t)
    return latest
