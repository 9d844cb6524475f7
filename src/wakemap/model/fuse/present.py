"""The present: which patterns still run, with how much traffic, and at what speed.

Cells hold the long run. Each component's pulses (see `publish.pulses`) say how it stands now and
has stood recently, and are believed as far as they differ from the long run by more than chance.
No clock is read: time is what the streams have reached.
"""

from collections.abc import Sequence
from functools import cached_property, lru_cache
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from wakemap.area import Floats
from wakemap.model.learn import moments
from wakemap.model.learn.moments import Ints
from wakemap.model.publish import body as bodies
from wakemap.model.publish import pulses
from wakemap.model.settings import publish as settings

_MOST_WRONG_CLOCKS = 10
_MOST_KNOTS = 8
_LAG = 0.05
"""The share of a change of speed that may have passed before the pulses show it."""


class _Watch(NamedTuple):
    """For each stream. Its *water* is also watched by those whose box holds its middle."""

    last_t: Ints
    own_s: Ints
    until_t: Ints
    """The latest time at which its water was watched,"""
    water_s: Ints
    """and for how long in all."""
    present_t: int


class _Change(NamedTuple):
    """A Gaussian process of log speed, as the posterior of its features' weights."""

    mean: Floats  # (f,)
    cov: Floats  # (f, f)


class _Fit(NamedTuple):
    """Of one pattern."""

    at: Ints
    """Its components."""
    knots: Floats
    change: _Change | None
    log_ratio: Floats
    """The change at each component's middle."""


class Present:
    """The arrays have a row for each of the c components of the bodies, end to end."""

    def __init__(
        self, held: Sequence[bytes], records: NDArray[np.void], sums: Floats, labels: Ints
    ) -> None:
        """`sums` (c, 15) are of the cells. `labels` has each one's pattern, or a negative."""
        heads = np.frombuffer(b"".join([b[: bodies.HEADER.itemsize] for b in held]), bodies.HEADER)
        self._records, self._sums, self._labels = records, sums, labels
        self._stream = np.arange(len(heads)).repeat(heads["components"])
        self._pulses = pulses.vessels(records)
        totals = [np.bincount(self._stream, n, len(heads)) for n in self._pulses[:2]]
        self._watch = _watch(heads, pulses.has_drained(*np.array(totals, float)))
        self._changes: dict[int, _Fit] = {}
        listed, count = labels >= 0, int(labels.max(initial=-1)) + 1
        self.last_seen = np.zeros(count)
        np.maximum.at(self.last_seen, labels[listed], records["last_t"][listed].astype(float))

        # Those pieces whose water was watched since a pattern's last vessel vote, by their weight.
        self._until_t = self._watch.until_t[self._stream]
        life_s = records["last_t"] - records["first_t"]
        self._patience_s = pulses.patience_s(pulses.silence_s(records), records["vessels"], life_s)
        self._silent_s = (self._until_t - np.append(self.last_seen, 0)[labels.clip(-1)]) * listed
        silent_s = self._silent_s[listed]
        votes = np.where(silent_s > self._patience_s[listed], 1, -1) * sums[listed, 0]
        votes *= silent_s > settings.LEAST_SILENCE_S
        self.dormant: NDArray[np.bool_] = np.bincount(labels[listed], votes, count) > 0

    def vessels(self, long_run: bool) -> Floats:
        """(c,): how many to expect under way."""
        return self._usual if long_run else self._vessels

    def rates(self, long_run: bool) -> Floats:
        """(c,): a cell's seconds times this are the vessels to expect in it."""
        return self.vessels(long_run) / np.maximum(self._sums[:, 0], 1e-9)

    def speed(self, pattern: int, x: Floats, y: Floats) -> tuple[Floats, Floats, float]:
        """The log of its speed now over the long run's, and the variance of that. Then the variance
        of log speed that past changes have added to the long run's spread."""
        _, knots, change, _ = self._fitted(pattern)
        if change is None:
            return np.zeros(len(x)), np.zeros(len(x)), float(self._drifted[pattern])
        features = _features(knots, np.column_stack([x, y]))
        mean = features @ change.mean
        variance = np.einsum("ni,ni->n", features @ change.cov, features) + (_LAG * mean) ** 2
        return mean, variance, float(self._drifted[pattern])

    def faster(self, pattern: int) -> float:
        """Its mean speed now, over the long run's."""
        at, _, _, log_ratio = self._fitted(pattern)
        speed, usual = self._shape[1][at], self._usual[at]
        usual, kept = usual + 1e-12, usual * (self._vessels[at] > 0) + 1e-12
        return float(
            kept @ (speed * np.exp(log_ratio)) / kept.sum() * usual.sum() / (usual @ speed)
        )

    def trust(self, pattern: int) -> tuple[float, float, bool]:
        """Factors on the weight of its cells, and on that of their slopes within tracks. Then
        whether any of its water was watched by one stream after another.

        Coarse cells' weights lag, and the pulses tell by how much. A change of speed in time looks
        like a slope. Had it been even, it would be 2 log(speed now / long run's) / age a second.
        """
        at, _, _, log_ratio = self._fitted(pattern)
        change2 = log_ratio @ log_ratio / len(at)
        age_s = max(self.last_seen[pattern] - self._records["first_t"][at].min(), 1)
        fuller = self._seconds[at].sum() / self._sums[at, 0].sum()
        steadiness = 1 / (1 + 4 * change2 / (age_s * settings.STEADY_PER_S) ** 2)
        others_s = (self._watch.water_s - self._watch.own_s)[self._stream[at]]
        return float(fuller), float(steadiness), bool(others_s.max() > settings.RECENT_S)

    @cached_property
    def _drifted(self) -> Floats:
        labels, seconds = self._labels.clip(-1) + 1, self._sums[:, 0]
        variance = (self._records["drift"] * pulses.DRIFT_STEP) ** 2
        return (np.bincount(labels, seconds * variance) / (np.bincount(labels, seconds) + 1e-9))[1:]

    @cached_property
    def _shape(self) -> tuple[Floats, Floats, Floats, Floats]:
        """Each one's middle (c, 2), speed, length along its course, and variance of log speed."""
        seconds = np.maximum(self._sums[:, :1], 1e-9)
        _, x, y, u, v, xx, xy, yy, _, _, uu, _, _, uv, vv = (self._sums / seconds).T
        speed2 = u * u + v * v + 1e-6
        along2 = (u * u * xx + 2 * u * v * xy + v * v * yy - (u * x + v * y) ** 2) / speed2
        spread = (u * u * uu + 2 * u * v * uv + v * v * vv) / speed2**2 - 1
        length_m = np.sqrt(12 * along2.clip(0)) + 200
        return np.column_stack([x, y]), np.sqrt(speed2), length_m, spread.clip(4e-4, 1)

    @cached_property
    def _seconds(self) -> Floats:
        """Vessel time, with what coarse cells hold back."""
        seconds = self._pulses[2] * self._watch.own_s[self._stream]
        return np.maximum(seconds, self._sums[:, 0])

    @cached_property
    def _usual(self) -> Floats:
        """Vessels present in the long run."""
        return self._seconds / self._watch.water_s[self._stream]

    @cached_property
    def _vessels(self) -> Floats:
        """Vessels to expect now."""
        watch, records, (_, speed, length_m, _) = self._watch, self._records, self._shape
        # A stream's share of the faded time for which its water has been watched.
        ago_s = np.array([watch.until_t - watch.last_t, watch.own_s, watch.water_s])
        left = np.exp(-ago_s / settings.RECENT_S)
        share = (left[0] * (1 - left[1]) / (1 - left[2]))[self._stream]
        now, recent, _ = self._pulses
        turnover = np.maximum(1, self._window_s * speed / length_m)
        vessels = _believed(share * recent * turnover, self._usual * turnover) / turnover
        vessels = np.where(share > 0.9, _believed(now, vessels), vessels)
        # A pattern that only pauses by its timetable is not expected as if it ran.
        missed = self._usual * speed / length_m * (self._silent_s - settings.LEAST_SILENCE_S)
        vessels *= np.interp(missed, settings.MISSED_VESSELS, (1, settings.PAUSED_TRAFFIC))
        gone = np.append(self.dormant, False)[self._labels.clip(-1)]
        # A pattern's piece is judged by its own stream, and only if the pattern goes on without it.
        last_seen = np.append(self.last_seen, 0)[self._labels.clip(-1)]
        until_t = np.minimum(last_seen, watch.last_t[self._stream])
        silent_s = np.where(self._labels < 0, self._until_t, until_t) - records["last_t"]
        # A piece by itself gets no patience for a first run; only a whole pattern does.
        late = silent_s > pulses.patience_s(pulses.silence_s(records), records["vessels"])
        gone |= self._stragglers(late & (self._labels < 0), gone)
        gone |= late & (records["vessels"] >= settings.TELLING_VESSELS)
        return np.where(gone, 0, np.maximum(vessels, settings.LEAST_TRAFFIC * self._usual))

    def _stragglers(self, late: NDArray[np.bool_], dormant: NDArray[np.bool_]) -> NDArray[np.bool_]:
        """Those of the `late` that are a few odd vessels of a dormant piece of their stream."""
        at, others, (xy, _, length_m, _) = (
            np.flatnonzero(late),
            np.flatnonzero(dormant),
            self._shape,
        )
        first, last = (self._stream[others].searchsorted(self._stream[at] + k) for k in (0, 1))
        odd, lane = at.repeat(last - first), others[moments.runs(first, last - first)]
        own_m, lane_m = (self._sums[some, 3:5] @ (1, 1j) for some in (odd, lane))
        alike = np.abs(np.angle(own_m * lane_m.conj())) < 0.5
        alike &= np.hypot(*(xy[odd] - xy[lane]).T) < length_m[lane] / 2
        alike &= np.abs(own_m) < settings.LEAST_TRAFFIC * np.abs(lane_m)
        return np.bincount(odd, alike, len(late)) > 0

    @cached_property
    def _window_s(self) -> Floats:
        """The plain window whose mean is as noisy as the recent pulse."""
        memory_s = 2 * settings.RECENT_S
        return memory_s * np.tanh(self._watch.own_s[self._stream] / memory_s)

    @cached_property
    def _speeds(self) -> Floats:
        return pulses.speeds(self._records)

    def _fitted(self, pattern: int) -> _Fit:
        if pattern not in self._changes:
            at = np.flatnonzero(self._labels == pattern)
            xy = self._shape[0].take(at, axis=0)
            features = _features(knots := _knots(xy), xy)
            change = self._fit(at, features)
            log_ratio = features @ change.mean if change else np.zeros(len(at))
            self._changes[pattern] = _Fit(at, knots, change, log_ratio)
        return self._changes[pattern]

    def _fit(self, at: Ints, features: Floats) -> _Change | None:
        """The change of a pattern's speed: first as it has been recently, then what now adds."""
        xy, speed, length_m, spread = (column[at] for column in self._shape)
        usual, vessels, observed = self._usual[at], self._vessels[at], self._speeds[at]
        if (np.abs(vessels - usual) > usual / 4).any():
            # A pulse is against its own piece's long run, and the map's is that of all pieces
            # there: of a stream that has ended, say.
            apart2 = ((xy[:, None] - xy) ** 2).sum(axis=2) / (length_m[:, None] * length_m)
            near = np.exp(-24 * apart2)
            weights = np.array([usual * (vessels > 0), vessels]) + 1e-12
            then, now = (weights * speed) @ near / (weights @ near)
            observed += np.log(now / then)[:, None]

        # The same vessels pass through all the pieces, so new ones come only once a transit.
        last_t = self._watch.last_t[self._stream[at]]
        age_s = (min(last_t.max(), self._watch.present_t) - last_t - settings.PULSE_S).clip(0)
        transit_s = (np.hypot(*np.ptp(xy, axis=0)) + length_m.max()) / speed
        now, recent = (pulse[at] for pulse in self._pulses[:2])
        counts = np.array([now, recent * np.maximum(1, self._window_s[at] / transit_s)])
        counts *= np.exp(-age_s / pulses.MEMORY_S[:, None])
        precision = counts * ((usual + 1e-12).sum() / ((usual + 1e-12) @ spread))

        slow = _regress(features, observed[:, 1], precision[1], settings.STEADY_NATS)
        recently = slow.mean if slow else np.zeros(features.shape[1])
        nats = 1 if slow else settings.STEADY_NATS
        fast = _regress(features, observed[:, 0] - features @ recently, precision[0], nats)
        if fast is None:
            return slow
        # Both pulses lag. The line through them is carried on to now.
        lag_s = settings.NOW_S + settings.PULSE_S / 2
        onward = 1 + lag_s / max(self._window_s[at].max() / 2 - lag_s, 4 * lag_s)
        return _Change(recently + onward * fast.mean, fast.cov)


def _watch(heads: NDArray[np.void], drained: NDArray[np.bool_]) -> _Watch:
    """A stream that has `drained` is taken to watch on, with nothing to send."""
    last_t, since_t = heads["last_t"], np.minimum(heads["since_t"], heads["last_t"])
    # A few clocks that run ahead do not move the present.
    wrong = min(len(heads) // 16, _MOST_WRONG_CLOCKS)
    present_t = int(np.sort(last_t)[-1 - wrong]) if len(heads) else 0
    boxes = np.array([heads[edge] for edge in ("x0", "y0", "x1", "y1")], np.int32)
    own, other = _sharing(boxes.tobytes())
    # One that began far later, or ended far sooner, has a wrong clock.
    gap_s = np.maximum(since_t[other] - last_t[own], since_t[own] - last_t[other])
    own, other = (side[gap_s <= settings.LONGEST_SILENCE_S] for side in (own, other))
    until_t, first_t, own_s = last_t.copy(), since_t.copy(), last_t - since_t + 1
    until_t[drained] = until_t[drained].clip(present_t)
    np.maximum.at(until_t, own, np.minimum(last_t[other], present_t))
    np.minimum.at(first_t, own, since_t[other])
    in_all_s = own_s + np.bincount(own, own_s[other], len(heads)).astype(np.int64)
    return _Watch(last_t, own_s, until_t, np.minimum(until_t - first_t + 1, in_all_s), present_t)


@lru_cache(maxsize=1)
def _sharing(boxes: bytes) -> tuple[Ints, Ints]:
    """The pairs of streams of which the second's box holds the middle of the first's."""
    x0, y0, x1, y1 = np.frombuffer(boxes, np.int32).reshape(4, -1)
    x, y = (x0 + x1)[:, None], (y0 + y1)[:, None]
    holds = (2 * x0 <= x) & (x <= 2 * x1) & (2 * y0 <= y) & (y <= 2 * y1)
    np.fill_diagonal(holds, False)
    own, other = holds.nonzero()
    return own, other


def _believed(seen: Floats, expected: Floats) -> Floats:
    """Poisson counts, moved to their expectations unless they are far off: Breiman's garrote."""
    excess = seen - expected
    chance = settings.TRAFFIC_SIGMAS**2 * (expected + 0.5)
    return expected + excess * (1 - chance / np.maximum(excess * excess, chance))


def _knots(xy: Floats) -> Floats:
    """(2, 3): the first knot, their spacing and their number, in x and in y."""
    span = np.ptp(xy, axis=0)
    step = np.maximum(settings.DRIFT_LENGTH_M, span / (_MOST_KNOTS - 2))
    count = np.floor(span / step + 0.999) + 2
    return np.column_stack([xy.min(axis=0) + (span - (count - 1) * step) / 2, step, count])


def _features(knots: Floats, xy: Floats) -> Floats:
    """(n, f): 1, and Gaussian bumps on the knots, whose squares add up to about 1."""
    x, y = (
        np.exp(-(((at - first) / step - np.arange(count)[:, None]) ** 2)) / 1.12
        for at, (first, step, count) in zip(xy.T, knots, strict=True)
    )
    features = np.ones((1 + len(x) * len(y), len(xy)))
    np.multiply(x[:, None], y, out=features[1:].reshape(len(x), len(y), len(xy)))
    return features.T


def _regress(features: Floats, y: Floats, precision: Floats, nats: float) -> _Change | None:
    """The posterior under the likeliest of the DRIFTS, if that beats no change by `nats`.

    weights ~ N(0, S^2),  A = I + S F' P F S,  b = S F' P y
    log evidence over no change = (b' A^-1 b - log det A) / 2
    """
    weighted = features.T * precision
    # Mostly no feature shows any by itself, and the rest can be spared.
    if ((weighted @ y) ** 2 <= 2 * nats * np.einsum("fn,nf->f", weighted, features)).all():
        return None
    scales = np.repeat(settings.DRIFTS, (1, features.shape[1] - 1), axis=1)  # (h, f)
    outer = scales[:, :, None] * scales[:, None, :]
    a, b = np.eye(len(weighted)) + outer * (weighted @ features), scales * (weighted @ y)
    solved = np.linalg.solve(a, b[:, :, None])[:, :, 0]
    evidence = ((b * solved).sum(axis=1) - np.linalg.slogdet(a)[1]) / 2
    best = int(evidence.argmax())
    if evidence[best] <= nats:
        return None
    return _Change(scales[best] * solved[best], outer[best] * np.linalg.inv(a[best]))
