"""A pattern's change of log speed from its long run: a Gaussian process, or none.

Each piece's pulse is one observation, y ~ N(change at its middle, spread / vessels).
"""

from typing import NamedTuple

import numpy as np

from wakemap.area import Floats
from wakemap.model.learn.moments import Ints
from wakemap.model.settings import present as settings

_FRESH = 1.5
"""In the recent pulse, a vessel that has just passed counts for about so many."""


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


def fit(xy: Floats, y: Floats, vessels: Floats, spread: float, window_s: float) -> Change | None:
    """First as it has been recently, then what now adds. `y` and `vessels` (2, n) are of both.

    `spread` is the variance between vessels, and `window_s` the span of the recent pulse.
    """
    features = _features(knots := _knots(xy), xy)
    slow = _regress(features, y[1], vessels[1], spread, settings.STEADY_NATS, _FRESH)
    recently = slow[0] if slow else np.zeros(features.shape[1])
    nats = 1 if slow else settings.STEADY_NATS
    limits = float(y.min(initial=0)), float(y.max(initial=0))
    if fast := _regress(features, y[0] - features @ recently, vessels[0], spread, nats):
        # Both pulses lag. The line through them is carried on to now.
        lag_s = settings.SPEED_S + settings.PULSE_S / 2
        onward = 1 + lag_s / max(window_s / 2 - lag_s, 4 * lag_s)
        return Change(knots, recently + onward * fast[0], fast[1], limits)
    return slow and Change(knots, *slow, limits)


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
    features: Floats, y: Floats, vessels: Floats, spread: float, nats: float, fresh: float = 1
) -> tuple[Floats, Floats] | None:
    """The posterior under the likeliest of the DRIFTS, if that beats no change by `nats`.

    weights ~ N(0, S^2),  A = I + S F' P F S,  b = S F' P y,  P = vessels / spread
    log evidence over no change = (b' A^-1 b - log det A) / 2
    """
    # If nothing has changed, y is itself spread between vessels. By that measure each vessel
    # adds at most one to the squared score, so fewer than `nats` slow tugs cannot pass.
    weighted = features.T * vessels
    if ((weighted @ y) ** 2 <= fresh * nats * ((weighted * features.T) @ (spread + y * y))).all():
        return None
    weighted /= spread
    scales = np.repeat(settings.DRIFTS, (1, features.shape[1] - 1), axis=1)  # (h, f)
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
