"""A stream's recursively updated statistics, and their publication as a body.

Exact sums are kept by component and leaf. The published cells are a cut through each component's
quadtree, and a cell is rounded afresh only when its sums have moved significantly.

A *key* is a component's id above a leaf's Z-order key, so a cell is one range of keys. A *node*
names a cell by its first key and its level.
"""

import numpy as np
from numpy.typing import NDArray

from wakemap.area import Floats
from wakemap.batch import Batch
from wakemap.model import _codec
from wakemap.model.learn import moments
from wakemap.model.learn.moments import Ints
from wakemap.model.publish import body as bodies
from wakemap.model.publish import rounding, significance
from wakemap.model.publish.body import REST, STRAY, Component, Sector
from wakemap.model.publish.leaves import EMPTY_SECONDS, Leaves

__all__ = ["REST", "STRAY", "Component", "Statistics"]

FIRST_LEVEL = 3
"""Traffic in empty water starts a cell of this level."""
MAX_LEAVES = 40_000
EAGER_BATCHES = 120
"""A resumed stream has lost evidence, so for this long it holds back less of what it learns."""
_REVIEW_EVERY = 16
_REVIEW_TRAVEL_M = 200.0
_PATIENCE = 0.4
"""The share of the time between reviews for which they give way to other work."""
_FULL_BAND_CELLS = 48
_LEAST_BAND = 0.25
_ROOMY_CELLS = _codec.MAX_CELLS * 3 // 4
_ID_SHIFT = 2 * moments.DEPTH
_LEVEL_BITS = 4
_NO_KEY = 1 << 62
_CORNERS = np.array([[-1, -1], [1, -1], [-1, 1], [1, 1]])


class Statistics:
    """Resumes from a published body. The caller keeps `components`, and so the counts."""

    def __init__(self, body: bytes = b"") -> None:
        summary = bodies.read(body)
        self.components = {int(r["id"]): Component.of(r) for r in summary.components}
        self._body, self._eager = body, EAGER_BATCHES if body else 0
        self._sector = bodies.sector(body)
        self._file(_nodes_of(summary.rows), summary.rows)
        ids, keys, sums = quartered(self._rows)
        self._leaves = Leaves(ids << _ID_SHIFT | keys, sums)
        self._waiting: list[tuple[Ints, Floats]] = []
        self._touched: list[Ints] = []
        self._news: list[Ints] = []
        self._stale = self._nodes[:0]
        self._unreviewed, self._travel_m = 0, 0.0

    def add(self, ids: Ints, keys: Ints, sums: Floats) -> None:
        """Absorbs sums at leaves. Their negatives take them out again."""
        if not len(keys):
            return
        keys = ids << _ID_SHIFT | keys
        self._waiting.append((keys, sums))
        # Known flows that only sail on through their own cells are no news, and can wait a little.
        self._travel_m += np.abs(sums[:, 3:5]).max()
        news = self._starts[self._stops.searchsorted(keys, "right")] > keys
        news |= (ids == STRAY) | (sums[:, 0] < 0)
        if news.any():
            self._news.append(keys[news])

    def cells(self, component: int) -> tuple[Ints, Floats]:
        """A component's leaf keys and exact sums."""
        self._absorb()
        keys, sums = self._leaves.between(component << _ID_SHIFT, component + 1 << _ID_SHIFT)
        return keys - (component << _ID_SHIFT), sums

    def remove(self, component: int) -> None:
        keys, sums = self.cells(component)
        self.add(np.array(component), keys, -sums)
        self.components.pop(component, None)

    def merge(self, source: int, target: int) -> None:
        """Moves all of one component into another, which keeps its tag."""
        moved, kept = self.components[source], self.components[target]
        kept.count += moved.count
        kept.vessels += moved.vessels
        kept.first_t = min(kept.first_t, moved.first_t)
        kept.last_t = max(kept.last_t, moved.last_t)
        self.add(np.array(target), *self.cells(source))
        self.remove(source)

    def cover(self, batch: Batch) -> float:
        """Widens the sector to hold a batch. Returns the batch's latest time."""
        x, y = batch.x.tolist(), batch.y.tolist()
        new = Sector(min(x), min(y), max(x) + 1, max(y) + 1, max(batch.t.tolist()))
        old = self._sector or new
        self._sector = Sector._make([*map(min, old[:2], new[:2]), *map(max, old[2:], new[2:])])
        return new.last_t

    def publish(self, busy: bool = False, wait: bool = False) -> bytes:
        """The next body: exact counts, new cells, and those cells that have changed enough.

        If this batch has been `busy`, only news is urgent. With `wait`, not even that.
        """
        if self._sector is None:
            raise ValueError("nothing to publish: no batch has been covered")
        self._unreviewed += 1
        self._eager -= 1
        if not wait:
            self._review(busy)
        if orphans := self._owners - self.components.keys():
            lost = np.isin(self._rows[:, rounding.COMPONENT], list(orphans))
            self._replace(self._nodes[lost], self._nodes[:0])
        self._body = bodies.write(self._body, self._sector, self.components, self._sorted_rows)
        return self._body

    def _review(self, busy: bool) -> None:
        """Holds cells against their published rows: those with news, and at times all that grew.

        Without news, the stale cells are found in one batch and rounded afresh in a later one.
        """
        keys, news, stale, self._news = self._news, bool(self._news), self._nodes[:0], []
        lag = max(self._unreviewed / _REVIEW_EVERY, self._travel_m / _REVIEW_TRAVEL_M)
        lag -= _PATIENCE * (busy or news)
        if lag > 0 and len(self._stale):
            stale, self._stale = self._stale, stale
        if lag >= 1:
            self._absorb()
            keys, self._touched = keys + self._touched, []
            self._unreviewed, self._travel_m = 0, 0.0
        if keys:
            self._absorb()
            found = self._due(np.unique(self._nodes_over(np.concatenate(keys))))
            if news or len(stale) or lag >= 2:
                stale = np.union1d(stale, found)
            else:
                self._stale = found
        if len(stale):
            self._refresh(stale)
        if len(self._nodes) > _codec.MAX_CELLS:
            self._coarsen()
        if len(self._leaves) > MAX_LEAVES:
            self._compact()

    def _absorb(self) -> None:
        if self._waiting:
            keys, sums = moments.sum_by(*map(np.concatenate, zip(*self._waiting, strict=True)))
            self._waiting.clear()
            self._leaves.add(keys, sums)
            self._touched.append(keys)

    def _nodes_over(self, keys: Ints) -> Ints:
        """The cell that holds each key, or else the largest free one up to FIRST_LEVEL."""
        at = np.searchsorted(self._stops, keys, "right")
        next_start = self._starts[at]
        nodes = np.append(self._nodes, 0)[at]
        free = next_start > keys
        if free.any():
            keys, last_stop = keys[free, None], np.append(0, self._stops)[at[free], None]
            shifts = 2 * np.arange(1, FIRST_LEVEL + 1)
            start = keys >> shifts << shifts
            fits = (start >= last_stop) & (start + (1 << shifts) <= next_start[free, None])
            nodes[free] = _node(keys[:, 0], fits.sum(axis=1))
        return nodes

    def _due(self, nodes: Ints) -> Ints:
        """Whichever of these nodes are new, stale or emptied."""
        sums = self._leaves.totals(*_ranges(nodes))
        at, published = self._find(nodes)
        held = sums[:, 0] >= EMPTY_SECONDS
        due = held != published
        both = held & published
        if both.any():
            due[both] = significance.is_stale(self._rows[at[both]], sums[both], self._band())
        return nodes[due]

    def _band(self) -> float:
        """The share of the dead-band to keep. Few cells cost few bytes, and each matters more."""
        share = 0 if self._eager > 0 else len(self._nodes) / _FULL_BAND_CELLS
        return min(max(share, _LEAST_BAND), 1)

    def _find(self, nodes: Ints) -> tuple[Ints, NDArray[np.bool_]]:
        """Each node's place among the published ones, and whether it is there."""
        at = self._nodes.searchsorted(nodes)
        return at, at < self._nodes.searchsorted(nodes, "right")

    def _refresh(self, nodes: Ints) -> None:
        self._absorb()
        sums = self._leaves.totals(*_ranges(nodes))
        held = sums[:, 0] >= EMPTY_SECONDS
        self._replace(nodes[self._find(nodes)[1]], self._split(nodes[held], sums[held]))

    def _split(self, nodes: Ints, sums: Floats) -> Ints:
        """These nodes, with their quarters in place of those that deserve a finer cut."""
        levels = _levels(nodes)
        able = nodes[(levels > 0) & significance.may_split(np.ldexp(moments.LEAF_M, levels), sums)]
        able = able[: max(0, _ROOMY_CELLS - len(self._nodes)) // 3]
        if not len(able):
            return nodes
        below = _levels(able)[:, None] - 1
        quarters = _node(_ranges(able)[0][:, None] + (np.arange(4) << 2 * below), below)
        sums = self._leaves.totals(*_ranges(quarters.ravel())).reshape(-1, 4, moments.CELL_SUMS)
        worth = significance.is_worth_splitting(np.ldexp(moments.LEAF_M, _levels(able)), sums)
        if not worth.any():
            return nodes
        parts = quarters[worth[:, None] & (sums[:, :, 0] >= EMPTY_SECONDS)]
        return np.concatenate([np.setdiff1d(nodes, able[worth]), parts])

    def _replace(self, old: Ints, new: Ints) -> None:
        """Withdraws some published nodes, and rounds others afresh."""
        if len(self._stale):
            self._stale = np.setdiff1d(self._stale, old)
        kept = np.ones(len(self._nodes), bool)
        kept[np.searchsorted(self._nodes, old)] = False
        sums = self._leaves.totals(*_ranges(new))
        held = sums[:, 0] >= EMPTY_SECONDS
        rows = _rows_at(new[held])
        rounding.fill(rows, sums[held])
        nodes = np.concatenate([self._nodes[kept], new[held]])
        self._file(nodes, np.concatenate([self._rows[kept], rows]))

    def _file(self, nodes: Ints, rows: rounding.Rows) -> None:
        """Makes these the published cells."""
        order = np.argsort(nodes, kind="stable")
        self._nodes, self._rows = nodes[order], rows[order]
        self._sorted_rows = rows[np.argsort(rounding.addresses(rows))]
        self._owners = set(rows[:, rounding.COMPONENT].tolist())
        starts, self._stops = _ranges(self._nodes)
        self._starts = np.append(starts, _NO_KEY)

    def _coarsen(self) -> None:
        """Merges the lightest cells into their parents until there is room again."""
        # Each round lifts hundreds of cells by a level, and no cell rises beyond DEPTH.
        while len(self._nodes) > _ROOMY_CELLS:
            able = np.flatnonzero(_levels(self._nodes) < moments.DEPTH)
            order = np.argsort(self._rows[able, rounding.WEIGHT], kind="stable")
            light = self._nodes[able[order[: len(able) // 4]]]
            parents = _node(_ranges(light)[0], _levels(light) + 1)
            nodes = np.union1d(self._nodes, parents)
            starts, stops = _ranges(nodes)
            order = np.lexsort((-stops, starts))
            reach = np.maximum.accumulate(np.append(0, stops[order]))[:-1]
            outermost = nodes[order][stops[order] > reach]
            self._replace(
                np.setdiff1d(self._nodes, outermost), np.setdiff1d(outermost, self._nodes)
            )

    def _compact(self) -> None:
        """Pools the leaves within each quarter of a published cell."""
        keys, sums = self._leaves.between(0, _NO_KEY)
        nodes = self._nodes_over(keys)
        known = np.isin(nodes, self._nodes)
        shifts = 2 * np.maximum(_levels(nodes) - 1, 0)
        self._leaves = Leaves((keys >> shifts << shifts)[known], sums[known])


def _node(keys: Ints, levels: Ints) -> Ints:
    """The node of each level that holds each key."""
    return keys >> 2 * levels << 2 * levels << _LEVEL_BITS | levels


def _levels(nodes: Ints) -> Ints:
    return nodes & (1 << _LEVEL_BITS) - 1


def _ranges(nodes: Ints) -> tuple[Ints, Ints]:
    starts = nodes >> _LEVEL_BITS
    return starts, starts + (1 << 2 * _levels(nodes))


def _nodes_of(rows: rounding.Rows) -> Ints:
    column, row, level, component = rows[:, :4].astype(np.int64).T
    return _node(component << _ID_SHIFT | moments.interleave(column << level, row << level), level)


def _rows_at(nodes: Ints) -> rounding.Rows:
    starts, levels = _ranges(nodes)[0], _levels(nodes)
    column, row = moments.deinterleave(starts)
    rows = np.zeros((len(nodes), rounding.COLUMNS), np.int16)
    rows[:, :4] = np.array([column >> levels, row >> levels, levels, starts >> _ID_SHIFT]).T
    return rows


def quartered(rows: rounding.Rows) -> tuple[Ints, Ints, Floats]:
    """Leaves for published cells: four Gaussians each, which add up to the cell's own moments.

    They are placed as the quarters of an evenly filled cell would be, so it can still be split.
    """
    rows = np.repeat(rows, 4, axis=0)
    seconds, mean, root = rounding.restore(rows)
    corners = np.tile(_CORNERS, (len(rows) // 4, 1))
    mean += np.sqrt(0.75) * np.einsum("nij,nj->ni", root[:, :, :2], corners)
    root[:, :, :2] *= 0.5
    level, component = rows[:, 2:4].astype(np.int64).T
    first = rows[:, :2].T.astype(np.int64) << level
    column, row = np.clip(moments.leaf_index(mean[:, :2].T), first, first + (1 << level) - 1)
    sums = moments.gaussian_sums(seconds / 4, mean, root @ root.transpose(0, 2, 1))
    sums = np.hstack([sums, rounding.restore_runs(rows) / 4])
    return component, moments.interleave(column, row), sums
