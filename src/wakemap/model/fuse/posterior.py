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
class Candidates:
    """Columns, sorted by point and then heaviest first."""

    point: Ints  # (k,)
    pattern: Ints  # (k,), NULL for moving traffic that fits no pattern
    weight: Floats  # (k,)
    mean: Floats  # (k, 2)
    cov: Floats  # (k, 2, 2), of one vessel's measured velocity
    mean_cov: Floats  # (k, 2, 2), of the mean


def observations(cells: Cells, lengths: Sequence[int]) -> list[bytes]:
    """Each of some bodies as a `Posterior` reads it, from their cells end to end."""
    return _field.observations(cells, lengths)


class Solved:
    """The answers at some points, in under half the memory of their `Candidates`."""

    def __init__(self, solution: _field.Solution) -> None:
        self._solution = solution

    def candidates(self, first: int, last: int) -> Candidates:
        """Of the points from `first` up to `last`."""
        return Candidates(*self._solution.columns(first, last))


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

    def solve(self, x: ArrayLike, y: ArrayLike) -> Solved:
        return Solved(self._field.solve(_column(x), _column(y)))

    def velocity(self, x: ArrayLike, y: ArrayLike) -> Candidates:
        return self.solve(x, y).candidates(0, np.size(x))


def _column(values: ArrayLike) -> Floats:
    return np.asarray(values, float).ravel()
