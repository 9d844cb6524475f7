"""Scores the patterns of real traffic, which has no truth, by the voyages that vessels made.

A row's *label* is the index of the pattern whose candidate suits it best, or -1. Every figure is
a share of track, so that slow vessels and frequent reports do not count for more.
"""

import msgspec
import numpy as np
from scipy.sparse import coo_array
from scipy.sparse.csgraph import connected_components
from scipy.spatial import KDTree

from wakemap.area import KNOT_M_S, Floats
from wakemap.batch import Batch
from wakemap.lab.accuracy.answers import Answers
from wakemap.lab.worlds.flows import Ints

BREAK_S = 300.0
"""A voyage ends at a stop, or at this much silence."""
SHORTEST_M = 2000.0
NEAR_M = 1000.0
WATERWAY_M = 500.0
_SQUARE_M = 200.0


class VoyageScore(msgspec.Struct):
    listed: float
    """The share of all track that is in a pattern."""
    stays: float
    """The share of a voyage that is in its main pattern."""
    sails: float
    """The share of that pattern that the voyage passes within NEAR_M of."""
    apart: float
    """The share of listed track that a gap of NEAR_M cuts off from its pattern's main stretch."""


class Passage(msgspec.Struct):
    """One direction of a waterway, its main pattern, and that pattern's share of it."""

    waterway: str
    course_deg: int
    pattern: str | None
    share: float


class Voyages:
    """The moving rows of vessels with ids, by vessel and time."""

    def __init__(self, rows: Batch) -> None:
        assert rows.track is not None
        order = np.lexsort((rows.t, rows.track))
        speed = np.hypot(rows.vx, rows.vy)[order]
        moving, step_s = speed >= KNOT_M_S, np.diff(rows.t[order], prepend=-np.inf)
        begins = (np.diff(rows.track[order], prepend=-1) != 0) | (step_s > BREAK_S) | ~moving
        self.track_m = (np.where(begins, 0, step_s) * speed)[moving]
        self.voyage = np.unique(begins.cumsum()[moving], return_inverse=True)[1]
        self.xy = np.column_stack([rows.x, rows.y])[order][moving]
        self.velocity = np.column_stack([rows.vx, rows.vy])[order][moving]

        squares, self._square = np.unique(self.xy // _SQUARE_M, axis=0, return_inverse=True)
        tree = KDTree(squares * _SQUARE_M)
        self._near = tree.sparse_distance_matrix(tree, NEAR_M, output_type="coo_matrix").tocsr()
        self._near.data[:] = 1
        sailed = coo_array((np.ones(len(self.xy)), (self.voyage, self._square)))
        self._passed = (sailed.tocsr() @ self._near) > 0  # (voyages, squares)

    def labels(self, answers: Answers) -> Ints:
        """From the answers at `xy`."""
        labels = np.full(len(self.xy), -1)
        rising = np.argsort(answers.log_densities(self.velocity))
        labels[answers.point[rising]] = answers.pattern[rising]
        return labels

    def score(self, labels: Ints) -> VoyageScore:
        by_voyage = _table(self.voyage, labels + 1, self.track_m)
        water = _table(self._square, labels + 1, self.track_m)[:, 1:]  # (squares, patterns)
        if not water.any():
            return VoyageScore(0.0, 0.0, 0.0, 0.0)
        length_m = by_voyage.sum(axis=1)
        length_m *= length_m >= SHORTEST_M
        main = by_voyage[:, 1:].argmax(axis=1), by_voyage[:, 1:].max(axis=1) * (length_m > 0)
        passed = (self._passed @ water)[np.arange(len(length_m)), main[0]]
        sailed = passed / np.maximum(water.sum(axis=0), 1)[main[0]]
        return VoyageScore(
            listed=float(water.sum() / self.track_m.sum()),
            stays=float(main[1].sum() / max(length_m.sum(), 1)),
            sails=float(sailed @ main[1] / max(main[1].sum(), 1)),
            apart=float(1 - sum(map(self._main_stretch_m, water.T)) / water.sum()),
        )

    def passages(self, labels: Ints, ids: list[str], waterway: str, at: Floats) -> list[Passage]:
        """Both directions of the traffic that passes within WATERWAY_M of a point."""
        near = np.hypot(*(self.xy - at).T) < WATERWAY_M
        course = self.velocity[near] @ (1, 1j)
        axis = np.sqrt(self.track_m[near] @ (course / abs(course)) ** 2 + 0j)
        found = []
        for way in axis, -axis:
            track_m = self.track_m[near] * (abs(np.angle(course * way.conjugate())) < np.pi / 4)
            totals = np.bincount(labels[near] + 1, track_m, minlength=2)
            main, course_deg = int(totals[1:].argmax()), round(90 - np.angle(way, deg=True)) % 360
            share = float(totals[main + 1] / max(totals.sum(), 1))
            found.append(Passage(waterway, course_deg, ids[main] if share else None, share))
        return found

    def _main_stretch_m(self, track_m: Floats) -> float:
        held = np.flatnonzero(track_m)
        stretch = connected_components(self._near[held][:, held], directed=False)[1]
        return float(np.bincount(stretch, track_m[held], minlength=1).max())


def _table(rows: Ints, columns: Ints, weight: Floats) -> Floats:
    return coo_array((weight, (rows, columns))).toarray()
