"""Each pattern's share of the traffic at a point, and the posterior of its velocity there."""

from collections.abc import Sequence
from dataclasses import dataclass
from typing import TYPE_CHECKING

import numpy as np
from numpy.typing import ArrayLike

from wakemap.area import Floats
from wakemap.model import _field
from wakemap.model.learn.moments import Ints
from wakemap.model.publish.body import Cells

if _field.CAN_RUN_AVX2 and not TYPE_CHECKING:
    from wakemap.model import _field_avx2 as _field

NULL = -1


@dataclass(frozen=True)
class Parts:
    """The Gaussians of those candidates that one describes poorly: by candidate, heaviest first."""

    candidate: Ints  # (m,)
    weight: Floats  # (m,), summing to the candidate's
    mean: Floats  # (m, 2)
    cov: Floats  # (m, 2, 2)


@dataclass(frozen=True)
class Candidates:
    """Columns, sorted by point and then heaviest first."""

    point: Ints  # (k,)
    pattern: Ints  # (k,), NULL for moving traffic that fits no pattern
    weight: Floats  # (k,)
    mean: Floats  # (k, 2)
    cov: Floats  # (k, 2, 2), of one vessel's measured velocity
    mean_cov: Floats  # (k, 2, 2), of the mean
    parts: Parts
    density: Floats  # (points,), moving vessels per square kilometre


def observations(cells: Cells, lengths: Sequence[int]) -> list[bytes]:
    """Each of some bodies as a `Posterior` reads it, from their cells end to end."""
    return _field.observations(cells, lengths)


class Posterior:
    """Nothing is solved until it is asked for, and then only around the points asked about.

    `observed` has each body's `observations`, or is empty for one without cells. `ids` and `labels`
    give the id and the pattern of all bodies' components end to end, `starts` each body's first,
    and `ages_s` how long each pattern was watched.
    """

    def __init__(
        self, observed: Sequence[bytes], starts: Ints, ids: Ints, labels: Ints, ages_s: ArrayLike
    ) -> None:
        starts, ids, labels = (np.ascontiguousarray(a, np.int64) for a in (starts, ids, labels))
        self._field = _field.Field(observed, starts, ids, labels, _column(ages_s))

    def support(self, pattern: int) -> tuple[Floats, Floats, Floats, Floats]:
        """The centroid, size and passes of each of a pattern's cells."""
        x, y, size_m, passes = self._field.support(pattern)
        return x, y, size_m, passes

    def velocity(self, x: ArrayLike, y: ArrayLike) -> Candidates:
        columns = self._field.solve(_column(x), _column(y)).columns(0, np.size(x))
        parts = Parts(columns[0][:0], columns[2][:0], columns[3][:0], columns[4][:0])
        return Candidates(*columns, parts, np.zeros(np.size(x)))


def _column(values: ArrayLike) -> Floats:
    return np.asarray(values, float).ravel()
