"""A piece of a flow: a Gaussian process with a linear kernel, fitted from fifteen additive moments.

In the frame of the piece's mean velocity, the velocity w along the flow, and again across it, is

    w(p) = c + g'p + e       c vague
    e ~ N(0, s^2)            s^2 ~ Inv-chi^2(SPREAD_DOF, s0^2),  s0^2 = (spread v)^2 + 0.05^2
    g ~ N(0, s^2 R^-1)       R = s0^2 / v^2 diag(bend_along^-2, bend_across^-2)

at position p, where v is the speed, softened near zero. All of it is conjugate, so absorbing a
vessel is one addition to the moments, and the marginal likelihood has a closed form.

The last axis of every array runs over the n pieces. `fit`, `predict` and `wasserstein2` use only
+ - * / and sqrt, so they give the same bits on every processor.
"""

import math
from typing import NamedTuple

import numpy as np

from wakemap.area import Floats
from wakemap.model.learn.moments import LOWER, SUMS, Ints
from wakemap.model.settings import learn as settings


class Fits(NamedTuple):
    """Posteriors. A leading 2 is x, y, or along, across; a leading 3 is a symmetric 2 x 2."""

    n: Floats  # (n,) vessels
    place: Floats  # (2, n) their mean position
    velocity: Floats  # (2, n)
    heading: Floats  # (2, n) the unit vector along the flow
    pace2: Floats  # (n,) v^2
    scatter: Floats  # (3, n) S, the sum of p p', in the piece's frame
    prior_variance: Floats  # (2, n) s0^2, for w along and across
    variance: Floats  # (2, n) the posterior's s^2
    gradient: Floats  # (2, 2, n) the mean of g: by direction of p, then by w
    gradient_cov: Floats  # (3, 2, n) (S + R)^-1
    stiffness: Floats  # (2, n) det(S + R) / det R

    def take(self, which: Ints) -> "Fits":
        return Fits._make([column.take(which, -1) for column in self])


class Normals(NamedTuple):
    """Gaussians over the velocity: means, and the entries of the covariances. Each is (n,)."""

    u: Floats
    v: Floats
    uu: Floats
    uv: Floats
    vv: Floats


def turned(vectors: Floats, cos: Floats, sin: Floats) -> tuple[Floats, Floats]:
    """(2, ...) vectors along and across the heading (cos, sin)."""
    x, y = vectors
    return cos * x + sin * y, cos * y - sin * x


def fit(moments: Floats, scales: Floats, speed_bend: float = 1) -> Fits:
    """From (n, 15) moments of positive weight. `scales` is (6, 1) or (6, n): see TYPICAL.
    The speed is expected to bend by the share `speed_bend` of what the course does."""
    sums = np.ascontiguousarray(moments[:, :SUMS].T)
    n, mean = sums[0], sums[1:5] / sums[0]
    central = sums[5:] - sums[1 + LOWER[0]] * mean[LOWER[1]]  # xx xy yy xu yu uu xv yv uv vv
    speed2 = mean[2] * mean[2] + mean[3] * mean[3]
    heading = np.array([mean[2] + 1e-12, mean[3]]) / (np.sqrt(speed2) + 1e-12)
    cos, sin = heading
    # Q' C Q for the three 2 x 2 blocks of the scatter at once: place, velocity and the two crossed.
    blocks = central[[[[0, 5, 3], [1, 8, 6]], [[1, 8, 4], [2, 9, 7]]]]
    first, second = turned(np.array(turned(blocks, cos, sin)).swapaxes(0, 1), cos, sin)
    aa, ac, cc = np.maximum(first[0, 0], 0), second[0, 0], np.maximum(second[1, 0], 0)
    ww = np.array([first[0, 1], second[1, 1]])  # (2, n) the sum of w^2
    aw, cw = np.array([first[:, 2], second[:, 2]]).swapaxes(0, 1)  # (2, n) each: b, the sum of p w

    pace2 = speed2 + 0.25
    prior_variance = scales[:2] * scales[:2] * pace2 + 0.0025
    bends = scales[2:4, None] * [[speed_bend], [1]]
    ridge_a, ridge_c = prior_variance / (pace2 * bends * bends)
    # g = (S + R)^-1 b,   s^2 = (SPREAD_DOF s0^2 + sum w^2 - g'b) / (SPREAD_DOF + n - 1)
    stiff_a, stiff_c, ridge = aa + ridge_a, cc + ridge_c, ridge_a * ridge_c
    det = np.maximum(stiff_a * stiff_c - ac * ac, ridge)
    inverse = np.array([stiff_c / det, -ac / det, stiff_a / det])
    gradient = inverse[:2] * aw + inverse[1:] * cw
    residual = np.maximum(ww - gradient[0] * aw - gradient[1] * cw, 0)
    variance = (settings.SPREAD_DOF * prior_variance + residual) / (settings.SPREAD_DOF - 1 + n)
    scatter = np.array([aa, ac, cc])
    return Fits(
        *(n, mean[:2], mean[2:], heading, pace2, scatter),
        *(prior_variance, variance, gradient, inverse, det / ridge),
    )


def predict(pieces: Fits, place: Floats, vessel: Floats | float = 1.0) -> Normals:
    """At (2, n) places, the posterior of the mean velocity plus `vessel` times a vessel's spread.

    mean = c + g'p,   variance = s^2 (vessel + 1 / n + p' (S + R)^-1 p)
    """
    cos, sin = pieces.heading
    a, c = turned(place - pieces.place, cos, sin)
    aa, ac, cc = pieces.gradient_cov
    du, dv = turned(pieces.gradient[0] * a + pieces.gradient[1] * c, cos, -sin)
    leverage = 1 / pieces.n + aa * (a * a) + ac * (2 * a * c) + cc * (c * c)
    along, across = pieces.variance * (vessel + leverage)
    excess, (u, v) = along - across, pieces.velocity
    return Normals(
        u + du, v + dv, across + excess * cos * cos, excess * cos * sin, across + excess * sin * sin
    )


def wasserstein2(first: Normals, second: Normals) -> Floats:
    """The squared 2-Wasserstein distance, after whitening by A + B, so that it needs no scale.

        W^2 = |m_a - m_b|^2 + tr A + tr B - 2 tr (A^1/2 B A^1/2)^1/2

    Whitened, A + B = I. So the traces add up to 2, and with a = det A and b = det B the last one is
    ((a^1/2 + b^1/2)^2 - (a - b)^2)^1/2.
    """
    du, dv = first.u - second.u, first.v - second.v
    uu, uv, vv = first.uu + second.uu, first.uv + second.uv, first.vv + second.vv
    det = uu * vv - uv * uv
    a, b = (np.maximum(g.uu * g.vv - g.uv * g.uv, 0) / det for g in (first, second))
    shared = np.sqrt(np.maximum(a + b + 2 * np.sqrt(a * b) - (a - b) * (a - b), 0))
    return (vv * du * du - 2 * uv * du * dv + uu * dv * dv) / det + 2 - 2 * shared


_lgamma = np.frompyfunc(math.lgamma, 1, 1)


def gammaln(x: Floats | float) -> Floats:
    """SciPy's is faster by 0.04 ms a batch, but its import takes 24 MB of every craft."""
    return np.asarray(_lgamma(x), float)


def log_evidence(pieces: Fits, scales: Floats, area_m2: float) -> Floats:
    """(n,) log L: the marginal likelihood of each piece's velocities and positions."""
    n, more = pieces.n, pieces.n - 1
    # Each w is a multivariate Student's t. The vague mean is spread over the plausible velocities.
    before, after = settings.SPREAD_DOF / 2, (settings.SPREAD_DOF + more) / 2
    each = before * np.log(2 * before * pieces.prior_variance) - np.log(pieces.stiffness) / 2
    each -= after * np.log(2 * after * pieces.variance)
    pace = np.hypot(*pieces.velocity) + 0.5
    velocity = each[0] + each[1] + 2 * (gammaln(after) - gammaln(before)) - more * np.log(np.pi)
    velocity -= np.log(2 * np.pi * pace * (pace + 5) * n)
    # The positions are a Gaussian patch under a normal-inverse-Wishart prior, or fill the sector.
    (aa, ac, cc), (length, width), dof = pieces.scatter, scales[4:], settings.SIZE_DOF
    size = length * width
    det = np.maximum(((aa + length * length) * (cc + width * width) - ac * ac) / size**2, 1)
    patch = gammaln(dof - 1 + more) - gammaln(dof - 1) - np.log(n)
    patch -= more * np.log(2 * np.pi * size) + (dof + more) / 2 * np.log(det)
    even = -more * np.log(np.maximum(12 * size * np.sqrt(det) / (n + dof), area_m2))
    return velocity + np.maximum(patch, even) - np.log(area_m2)


def footing(pieces: Fits, place: Floats, scales: Floats) -> tuple[Floats, Floats]:
    """Of each piece's patch: the squared Mahalanobis distance of (2, n) places, and its area."""
    a, c = turned(place - pieces.place, *pieces.heading)
    aa, ac, cc = pieces.scatter
    aa, cc = aa + scales[4] ** 2, cc + scales[5] ** 2
    det = aa * cc - ac * ac
    return pieces.n * (cc * a * a - 2 * ac * a * c + aa * c * c) / det, np.sqrt(det) / pieces.n
