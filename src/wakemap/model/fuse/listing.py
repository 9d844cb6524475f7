"""Decides which groups of pieces are patterns, and which are vessels that agree by chance.

Any crowd of unrelated vessels can be cut into pieces. A real flow is much denser, in place and
velocity together, than the traffic around it that no pattern explains. The arithmetic is the same
on every machine: + - * / and sqrt, with sums in the order of the pieces.
"""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from wakemap.area import Floats
from wakemap.model.learn.moments import Ints


class Rules(NamedTuple):
    chance: float = 1.5
    """Pieces cut from a random crowd come out this many times denser than the crowd."""
    surest: float = 19
    """No vessel counts for more than this ratio."""
    evidence: float = 13
    """Nats that list a group. In otherwise empty water, that takes six or seven vessels."""
    founder: float = 0.62
    """How much of a piece's first vessel is no evidence: it defined the piece."""
    explained: float = 0.064
    """The share of a listed pattern's vessels that still count as the crowd."""
    place_m: float = 1100
    spread: float = 0.34
    """A piece of few vessels is taken to be this large, in space and as a share of its speed."""


RULES = Rules()
SHORTEST_M = 400.0
"""A shorter group is a manoeuvre at a berth, or a hot spot of false returns."""
_ROUNDS = 4
_MAX_VESSELS = 128
_MAX_SIDEWAYS = 0.25
"""A piece whose variance across its course is more of its squared speed than this has no course."""


TRAITS = 7


def traits(shapes: Floats, vessels: Ints, streams: Ints, strays: Floats) -> Floats:
    """(n, TRAITS): what `is_pattern` needs of each piece, as far as its own stream's cells decide
    it. `shapes` are the pieces' moments at weight one, and `strays` those of their streams' strays.
    """
    n = np.clip(vessels, 1, _MAX_VESSELS).astype(float)
    _, x, y, u, v, xx, xy, yy, xu, yu, uu, xv, yv, uv, vv = shapes.T
    speed2 = u * u + v * v
    has_course = v * v * uu - 2 * u * v * uv + u * u * vv < _MAX_SIDEWAYS * speed2 * speed2

    # The piece's volume: its area, times that of its velocities about the local plane.
    place = _covariance([x, y, xx, xy, yy], RULES.place_m * RULES.place_m / n + 2500)
    with_u, with_v = (xu - x * u, yu - y * u), (xv - x * v, yv - y * v)
    floor = (RULES.spread * RULES.spread * speed2 + 0.01) * 6 / (n + 5)
    uu, uv, vv = _covariance([u, v, uu, uv, vv], floor)
    area = _area(*place)
    volume = area * _area(
        uu - _explained(place, with_u, with_u),
        uv - _explained(place, with_u, with_v),
        vv - _explained(place, with_v, with_v),
    )

    # The crowd's volume: the stream's water, times a disc of velocities.
    *sums, usual2 = _means(streams, n, x, y, xx, xy, yy, speed2)
    water = _covariance(sums, RULES.place_m * RULES.place_m)
    share = volume / (_area(*water) * np.pi * (usual2 + speed2 + 0.01))

    # The same for the stream's stray rows.
    exist, sx, sy, _, _, sxx, sxy, syy, _, _, suu, _, _, _, svv = strays.T
    patch = np.maximum(_area(*_covariance([sx, sy, sxx, sxy, syy], 2500)), area)
    stray_share = exist * volume / (patch * np.pi * (suu + svv + 0.01))
    counted = (n - RULES.founder) * has_course
    return np.column_stack([n, counted, share, stray_share, n * x, n * y, n * (xx + yy)])


def is_pattern(
    traits: Floats, records: NDArray[np.void], at: Ints, first: Ints, groups: Ints
) -> NDArray[np.bool_]:
    """For each piece, whether its group is listed. `at` is its component among the `records`, and
    `first` its stream's first component, which is the stray one if there is any."""
    n, counted, share, stray_share, *sums = np.ascontiguousarray(traits.T)
    total, x, y, squares = (np.bincount(groups, column) for column in (n, *sums))
    is_long = 12 * (total * squares - x * x - y * y) > SHORTEST_M * SHORTEST_M * total * total

    rows = records["count"] + 1.0
    rate = rows / (np.abs(records["last_t"] - records["first_t"]) + 10)
    # False returns cannot pass for a piece whose vessels were each seen many times.
    doubt = np.minimum(4.0 * records["vessels"] / rows, 1)
    strays = n * stray_share * rate[first] * (doubt / rate)[at]

    listed = np.zeros(len(total), bool)
    for _ in range(_ROUNDS):
        others = n * np.where(listed, RULES.explained, 1.0)[groups]
        expected = (np.bincount(first, others)[first] - others + 0.01) * share + strays
        excess = np.sqrt(np.sqrt((n / (RULES.chance * expected)).clip(0.01, RULES.surest)))
        evidence = counted * 8 * (excess - 1) / (excess + 1)  # About the logarithm.
        before, listed = listed, is_long & (np.bincount(groups, evidence) > RULES.evidence)
        if np.array_equal(before, listed):
            break
    return listed[groups]


def _means(owners: Ints, weight: Floats, *columns: Floats) -> list[Floats]:
    """For each piece, the weighted mean of each column over the pieces with the same owner."""
    total = np.bincount(owners, weight)[owners]
    return [np.bincount(owners, weight * column)[owners] / total for column in columns]


def _covariance(sums: list[Floats], floor: Floats | float) -> tuple[Floats, Floats, Floats]:
    """From the means of a, b, aa, ab and bb. `floor` is added to both variances."""
    a, b, aa, ab, bb = sums
    return aa - a * a + floor, ab - a * b, bb - b * b + floor


def _area(aa: Floats, ab: Floats, bb: Floats) -> Floats:
    """Of the rectangle with this covariance."""
    return 12 * np.sqrt(np.maximum(aa * bb - ab * ab, 1e-12))


def _explained(place: tuple[Floats, ...], a: tuple[Floats, ...], b: tuple[Floats, ...]) -> Floats:
    """The part of the covariance of a and b that comes from each one's covariance with (x, y)."""
    xx, xy, yy = place
    product = a[0] * (yy * b[0] - xy * b[1]) + a[1] * (xx * b[1] - xy * b[0])
    return product / np.maximum(xx * yy - xy * xy, 1)
