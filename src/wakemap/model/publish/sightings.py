"""A small sample of the vessel time of a caller that says nothing.

Two such callers may share their vessels out, or each see all of them, and their cells look the same
either way. A *sighting* is where one vessel was on a full minute that its row has paid for. All
streams rank each square and minute alike, and keep the fastest vessel of the lowest. So two that
count the same vessels come to hold the same sightings (a coordinated sample, Brewer 1972).
"""

from typing import NamedTuple, Self

import numpy as np

from wakemap.area import Floats
from wakemap.batch import Batch
from wakemap.model.learn import moments
from wakemap.model.learn.moments import Ints
from wakemap.model.publish.stays import Places
from wakemap.model.settings import present as settings

_MINUTE_S, _MINUTES_BACK, _STEP_M, _STEP_M_S, _SQUARE_BITS = 60, 3, 8, 0.5, 6
SQUARE_M = _STEP_M << _SQUARE_BITS
_NAMES, _MINUTES = 1 << 12, 1 << 28
_SIZES, _SHIFTS = 1 << np.array([14, 14, 6, 6]), np.array([26, 12, 6, 0])
_MIXING = np.uint64(0x9E37_79B9_7F4A_7C15)
_RECENT_MINUTES, _EVEN = 10, 4
"""Most of a sample is even in the logarithm of age, from the first. The rest is even in time, and
worth so many factors of e."""


class Sightings(NamedTuple):
    t: Ints
    spot: Ints
    """Its minute and square."""
    name: Ints
    """A few bits of its track's id, or 0."""
    place: Places
    velocity: Places

    @classmethod
    def of(cls, sample: Ints) -> Self:
        """From (n, 2) numbers, as a body has them."""
        minute, name = np.divmod(sample[:, 0], _NAMES)
        x, y, u, v = ((sample[:, 1:] >> _SHIFTS) % _SIZES - _SIZES // 2).T
        spot = (minute << 16) + (x >> _SQUARE_BITS << 8) + (y >> _SQUARE_BITS)
        return cls(_MINUTE_S * minute, spot, name, _STEP_M * (x + 1j * y), _STEP_M_S * (u + 1j * v))


def none() -> Ints:
    return np.zeros((0, 2), np.int64)


def seen(batch: Batch, seconds: Floats) -> Ints:
    """Those of the minutes that some rows have paid for."""
    back_s = batch.t[:, None] % _MINUTE_S + _MINUTE_S * np.arange(_MINUTES_BACK)
    row, _ = paid = (back_s < seconds[:, None]).nonzero()
    if not len(row):
        return none()
    rows, back_s = batch[row], back_s[paid]
    minute = np.rint((rows.t - back_s) / _MINUTE_S).astype(np.int64) % _MINUTES
    name = 0 if rows.track is None else 1 + rows.track % (_NAMES - 3)
    place = np.array([rows.x - back_s * rows.vx, rows.y - back_s * rows.vy]) // _STEP_M
    velocity = np.rint(np.array([rows.vx, rows.vy]) / _STEP_M_S).clip(-31, 31)
    fields = (np.vstack([place, velocity]).T.astype(np.int64) + _SIZES // 2) % _SIZES
    return np.column_stack([minute * _NAMES + name, (fields << _SHIFTS).sum(axis=1)])


def sampled(sample: Ints, more: Ints, now: float) -> Ints:
    """Of both, at most one of each minute. Those that stay keep their rows, which saves bytes."""
    if not len(more):
        return sample
    its = Sightings.of(both := np.vstack([sample, more]))
    minute, rank = both[:, 0] // _NAMES, its.spot.astype(np.uint64)
    for _ in range(3):
        rank = (rank ^ rank >> np.uint64(29)) * _MIXING
    at = np.lexsort((-abs(its.velocity), rank, minute))
    at = at[moments.starts(minute[at])]
    age = abs(now / _MINUTE_S - minute[at]) + _RECENT_MINUTES
    at = at[(rank[at] / (1 / age + _EVEN / age.max())).argsort(kind="stable")[: settings.SIGHTINGS]]
    rows = np.arange(len(at))
    rows[~np.isin(rows, at)] = np.sort(at[at >= len(at)])
    return both[rows]
