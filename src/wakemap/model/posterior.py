"""Each pattern's share of the traffic at a point, and the posterior of its velocity there."""

from collections.abc import Sequence
from functools import cached_property
from weakref import WeakKeyDictionary

import numpy as np
from numpy.typing import ArrayLike

from wakemap.area import Floats
from wakemap.model import _field
from wakemap.model.body import Cells, Summary
from wakemap.model.candidates import NULL, Candidates, rank
from wakemap.model.moments import Ints

__all__ = ["NULL", "Candidates", "Observer", "Posterior"]

MAX_NOVELTY = 0.06
_OBSERVATIONS: WeakKeyDictionary[Cells, bytes] = WeakKeyDictionary()


class Posterior:
    """Nothing is solved until it is asked for, and then only around the points asked about.

    `pattern_of` gives each cell's pattern, body by body, and `ages_s` how long each was watched.
    """

    def __init__(
        self, cells: Sequence[Cells], pattern_of: Sequence[Ints], ages_s: ArrayLike
    ) -> None:
        self._cells, self._pattern_of = cells, pattern_of
        self._ages_s = np.append(np.asarray(ages_s, float), 0.0)  # The last is NULL's.

    def support(self, pattern: int) -> tuple[Floats, Floats, Floats, Floats]:
        """The centroid, size and passes of each of a pattern's cells."""
        x, y, size_m, passes = self._places[self._members.get(pattern, slice(0))].T
        return x, y, size_m, passes

    def velocity(self, x: ArrayLike, y: ArrayLike) -> Candidates:
        x, y = np.asarray(x, float).ravel(), np.asarray(y, float).ravel()
        by_tile = np.lexsort((np.floor(x / _field.TILE_M), np.floor(y / _field.TILE_M)))
        query = _field.Query(map(_observations, self._cells), x[by_tile], y[by_tile])
        found = [(by_tile[:0], by_tile[:0], np.empty((0, _field.COLUMNS)))]
        for pattern, members in self._members.items():
            at, answers = query.evaluate(members, self._ages_s[pattern], pattern != NULL)
            found.append((by_tile[at], np.full(len(at), pattern), answers))
        point, patterns, answers = map(np.concatenate, zip(*found, strict=True))
        return rank(point, patterns, answers, self._novelty)

    @cached_property
    def _novelty(self) -> float:
        """The chance that a vessel is of a kind not yet seen where it is: the strays' share."""
        if NULL not in self._members:
            return 0.0
        seconds = np.concatenate([cells.seconds for cells in self._cells])
        return min(seconds[self._members[NULL]].sum() / seconds.sum(), MAX_NOVELTY)

    @cached_property
    def _members(self) -> dict[int, Ints]:
        """Each pattern's cells, as indices into all bodies' cells end to end."""
        pattern = np.concatenate([np.empty(0, np.int64), *self._pattern_of]) - NULL
        counts = np.bincount(pattern)
        order = np.argsort(pattern.astype(np.min_scalar_type(len(counts))), kind="stable")
        runs = np.split(order, np.cumsum(counts))
        return {index + NULL: run for index, run in enumerate(runs) if len(run)}

    @cached_property
    def _places(self) -> Floats:
        tables = (np.column_stack([c.mean[:, :2], c.size_m, c.passes]) for c in self._cells)
        return np.concatenate([np.empty((0, 4)), *tables])


def _observations(cells: Cells) -> bytes:
    """Most updates leave a body's cells as they were, so this outlives one Posterior."""
    records = _OBSERVATIONS.get(cells)
    if records is None:
        records = _field.observations(
            cells.size_m, cells.seconds, cells.mean, cells.root, cells.runs
        )
        _OBSERVATIONS[cells] = records
    return records


class Observer:
    """Makes posteriors, and remembers what it has decoded of the last one's bodies."""

    def __init__(self) -> None:
        self._known: dict[bytes, Cells] = {}

    def posterior(
        self, cell_bytes: Sequence[bytes], starts: Ints, ids: Ints, labels: Ints, ages_s: ArrayLike
    ) -> Posterior:
        """`ids` and `labels` are of all components end to end; `starts` is each body's first."""
        self._known = {
            rows: self._known.get(rows) or Summary(np.empty(0), rows).cells for rows in cell_bytes
        }
        cells, ends = [self._known[rows] for rows in cell_bytes], [*starts[1:], len(ids)]
        pattern_of = [
            labels[start:end][np.searchsorted(ids[start:end], own.component)]
            for own, start, end in zip(cells, starts, ends, strict=False)
        ]
        return Posterior(cells, pattern_of, ages_s)
