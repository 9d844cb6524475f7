"""Shares rows out among craft by position, as if each watched a compact sector of its own."""

from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from wakemap.area import KNOT_M_S, Floats
from wakemap.batch import Batch

Rows = NDArray[np.intp]
Box = tuple[float, ...]
"""The least x and y, and the greatest."""
_FAR_M = 1e7

_AT_REST_WEIGHT = 0.1
"""Moored vessels make half of all reports. At full weight, single berths would get a craft each."""


@dataclass(frozen=True, slots=True)
class Sectors:
    """Rectangles that tile the plane: a cut along one axis, and the sectors on either side."""

    count: int
    axis: int = 0
    cut_m: float = 0.0
    sides: tuple["Sectors", ...] = ()

    @classmethod
    def balanced(cls, rows: Batch, count: int) -> "Sectors":
        """With about equal shares of the moving traffic."""
        weight = np.where(np.hypot(rows.vx, rows.vy) >= KNOT_M_S, 1.0, _AT_REST_WEIGHT)
        step = len(rows) // 200_000 + 1
        return cls._cut(np.stack([rows.x, rows.y])[:, ::step], weight[::step], count)

    @classmethod
    def _cut(cls, points: Floats, weight: Floats, count: int) -> "Sectors":
        if count == 1 or not len(weight):
            return cls(count)
        low, high = np.quantile(points, [0.05, 0.95], axis=1)
        axis = int(np.argmax(high - low))
        share = (count // 2) / count
        cut_m = float(np.quantile(points[axis], share, weights=weight, method="inverted_cdf"))
        below = points[axis] <= cut_m
        sides = (
            cls._cut(points[:, below], weight[below], count // 2),
            cls._cut(points[:, ~below], weight[~below], count - count // 2),
        )
        return cls(count, axis, cut_m, sides)

    def share(self, x: Floats, y: Floats, rows: Rows | None = None) -> list[Rows]:
        """For each sector, the indices of its rows, in their given order."""
        rows = np.arange(len(x)) if rows is None else rows
        if not self.sides:
            return [rows] + [rows[:0]] * (self.count - 1)
        below = (x, y)[self.axis][rows] <= self.cut_m
        return self.sides[0].share(x, y, rows[below]) + self.sides[1].share(x, y, rows[~below])

    def boxes(self, box: Box = (-_FAR_M, -_FAR_M, _FAR_M, _FAR_M)) -> list[Box]:
        if not self.sides:
            return [box] + [(0.0, 0.0, 0.0, 0.0)] * (self.count - 1)
        below, above = list(box), list(box)
        below[2 + self.axis] = above[self.axis] = self.cut_m
        return self.sides[0].boxes(tuple(below)) + self.sides[1].boxes(tuple(above))
