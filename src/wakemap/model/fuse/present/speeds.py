"""A pattern's change of log speed from its long run: a Gaussian process, or none.

Each piece's pulse is one observation, y ~ N(change at its middle, spread / vessels).

A tide may change speeds by less than one pattern's pulses can show. Three things then tell of it:
the pulses of the other patterns, a young pattern's haste within tracks, and an old one's drift.
"""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from wakemap.area import Floats
from wakemap.model.learn.moments import Ints
from wakemap.model.settings import present as settings
from wakemap.model.settings.learn import DRIFT_SPREAD

_FRESH = 1.5
"""In the recent pulse, a vessel that has just passed counts for about so many."""
_USUAL_CHANGE, _MOST_NATS = 0.04, 2.0
"""The change that patterns are together tested for, and the most that one counts either way."""
_HASTE_S, _HASTE_DOUBT = 600, 0.5
"""Haste is carried on from rows of up to this mean age, and may be off by this share."""
_STALE_S = 1500
"""After so long unseen, a piece's speed is mostly unknown in a tide."""
_CHANCE_DRIFT = 3
"""A drift is real if it is so many times what an hour's vessels would give by chance."""


class Change(NamedTuple):
    """The posterior of the weights of `_features`."""

    knots: Floats
    mean: Floats  # (f,)
    cov: Floats  # (f, f)
    limits: tuple[float, float]
    """It is no farther from nothing than some pulse is."""

    def at(self, xy: Floats) -> tuple[Floats, Floats]:
        """Its mean and variance at (n, 2) points."""
        features = _features(self.knots, xy)
        mean = (features @ self.mean).clip(*self.limits)
        return mean, (features @ self.cov * features).sum(axis=1)


class Pace(NamedTuple):
    """All that a point needs of one pattern's speed. Variances are of its logarithm."""

    drifted: float
    """The variance that its changes have added to the long run's."""
    spread: float
    """That between its vessels."""
    age_s: float
    """Of its rows, on average."""
    unseen: float
    usual_top_m_s: float
    """The speed of its fastest piece in the long run, and then now."""
    top_m_s: float
    change: Change | None

    def at(self, x: Floats, y: Floats, haste: tuple[float, float]) -> tuple[Floats, Floats]:
        """The mean and the variance of its change."""
        if self.change:
            return self.change.at(np.array([x, y]).T)
        mean, variance = hastened(haste, self.age_s)
        return np.full(len(x), float(mean)), np.full(len(x), float(variance))


def fit(
    xy: Floats, y: Floats, vessels: Floats, spread: float, window_s: float, is_tide: bool
) -> Change | None:
    """First as it has been recently, then what now adds. `y` and `vessels` (2, n) are of both.

    `spread` is the variance between vessels, and `window_s` the span of the recent pulse. With
    `is_tide`, a change needs no evidence of its own, and is not taken to be slight.
    """
    features = _features(knots := _knots(xy), xy)
    slow = _regress(
        features, y[1], vessels[1], spread, settings.STEADY_NATS, settings.DRIFTS, _FRESH
    )
    recently = slow[0] if slow else np.zeros(features.shape[1])
    nats = -np.inf if is_tide else 1 if slow else settings.STEADY_NATS
    limits = float(y.min(initial=0)), float(y.max(initial=0))
    added, drifts = y[0] - features @ recently, settings.DRIFTS[is_tide and not slow :]
    if fast := _regress(features, added, vessels[0], spread, nats, drifts):
        # Both pulses lag. The line through them is carried on to now.
        lag_s = settings.SPEED_S + settings.PULSE_S / 2
        onward = 1 + lag_s / max(window_s / 2 - lag_s, 4 * lag_s)
        return Change(knots, recently + onward * fast[0], fast[1], limits)
    return slow and Change(knots, *slow, limits)


def is_tide(labels: Ints, y: Floats, vessels: Floats, spread: Floats) -> bool:
    """Whether most patterns have changed, either way, by the pulses of now of all components."""
    precision, pull = (np.bincount(labels + 1, vessels / spread * own)[1:] for own in (1, y))
    a = 1 + _USUAL_CHANGE**2 * precision
    nats = ((_USUAL_CHANGE * pull) ** 2 / a - np.log(a)) / 2
    return bool(nats.clip(-_MOST_NATS, _MOST_NATS).sum() > settings.STEADY_NATS)


def hastened(haste: tuple[float, float], age_s: float) -> tuple[float, float]:
    """The mean and variance of the change since rows of this mean age, by `Field.haste`."""
    rate, variance = haste if age_s < _HASTE_S else (0, 0)
    return rate * age_s, ((_HASTE_DOUBT * rate) ** 2 + variance) * age_s**2


def unseen(
    drifted: float, seconds: Floats, spread: Floats, an_hour: Floats, away_s: Floats
) -> float:
    """The variance that a pattern's tide has added since its pieces were last seen, `away_s` ago.

    They have so much vessel time, that variance of log speed, and so many vessels `an_hour`.
    """
    shares = seconds / seconds.sum()
    if drifted <= _CHANCE_DRIFT * shares @ (spread / (1 + an_hour)):
        return 0
    stale = shares @ -np.expm1(-np.square(away_s / _STALE_S))
    return float(stale * min(DRIFT_SPREAD**2 * drifted, shares @ spread))


def sums_around(xy: Floats, groups: Ints, columns: Floats) -> Floats:
    """(k, n) columns, summed around each of (2, n) points of a group by way of a unit grid."""
    column, row = corner = np.floor(xy)
    east, north = np.array([1 - (xy - corner), xy - corner]).swapaxes(0, 1)
    near = (east[:, None] * north).reshape(4, -1)
    first = (groups << 44) + (column * (1 << 22) + row).astype(np.int64)
    at = np.unique(np.add.outer((0, 1, 1 << 22, 1 << 22 | 1), first), return_inverse=True)[1]
    sums = [np.bincount(at.ravel(), (near * each).ravel())[at] * near for each in columns]
    return np.sum(sums, axis=1)


def _regress(
    features: Floats,
    y: Floats,
    vessels: Floats,
    spread: float,
    nats: float,
    drifts: Sequence[tuple[float, float]],
    fresh: float = 1,
) -> tuple[Floats, Floats] | None:
    """The posterior under the likeliest of the `drifts`, if that beats no change by `nats`.

    weights ~ N(0, S^2),  A = I + S F' P F S,  b = S F' P y,  P = vessels / spread
    log evidence over no change = (b' A^-1 b - log det A) / 2
    """
    # If nothing has changed, y is itself spread between vessels. By that measure each vessel
    # adds at most one to the squared score, so fewer than `nats` slow tugs cannot pass.
    weighted = features.T * vessels
    if (
        (weighted @ y) ** 2 <= fresh * max(nats, 0) * ((weighted * features.T) @ (spread + y * y))
    ).all():
        return None
    weighted /= spread
    scales = np.repeat(drifts, (1, features.shape[1] - 1), axis=1)  # (h, f)
    outer = scales[:, :, None] * scales[:, None, :]
    a, b = np.eye(len(weighted)) + outer * (weighted @ features), scales * (weighted @ y)
    solved = np.linalg.solve(a, b[:, :, None])[:, :, 0]
    evidence = ((b * solved).sum(axis=1) - np.linalg.slogdet(a)[1]) / 2
    best = int(evidence.argmax())
    if evidence[best] <= nats:
        return None
    return scales[best] * solved[best], outer[best] * np.linalg.inv(a[best])


def _knots(xy: Floats) -> Floats:
    """(2, 3): the first knot, their spacing and their number, in x and in y."""
    least = (xy := xy.T.copy()).min(axis=1)
    span = xy.max(axis=1) - least
    step = np.maximum(settings.DRIFT_LENGTH_M, span / (settings.MOST_KNOTS - 2))
    count = np.floor(span / step + 0.999) + 2
    return np.column_stack([least + (span - (count - 1) * step) / 2, step, count])


def _features(knots: Floats, xy: Floats) -> Floats:
    """(n, f): 1, and Gaussian bumps on the knots, whose squares add up to about 1."""
    x, y = (
        np.exp(-(((at - first) / step - np.arange(count)[:, None]) ** 2)) / 1.12
        for at, (first, step, count) in zip(xy.T, knots, strict=True)
    )
    features = np.ones((1 + len(x) * len(y), len(xy)))
    np.multiply(x[:, None], y, out=features[1:].reshape(len(x), len(y), len(xy)))
    return features.T
