"""Which craft sees which water."""

from typing import get_args

import numpy as np
import shapely
from scipy.spatial import KDTree

from wakemap.area import Area, Floats
from wakemap.lab.worlds.flows import Ints
from wakemap.lab.worlds.recipe import Layout

LAYOUTS: tuple[Layout, ...] = get_args(Layout)
_RAYS, _HALVINGS = 360, 14


class Sectors:
    """`count` sectors. `centres` is (count, 2).

    grid: rows of rectangles. strips: the same, eight times as long as they are wide.
    voronoi: irregular cells. overlapping: those cells, grown into each other.
    discs: radar ranges, which overlap in places and leave gaps in others.
    """

    def __init__(self, area: Area, count: int, layout: Layout, rng: np.random.Generator) -> None:
        self._size_m = np.array([area.width_m, area.height_m])
        self._layout = layout
        self.spacing_m = float(np.sqrt(self._size_m.prod() / count))
        aspect = area.height_m / area.width_m * (8 if layout == "strips" else 1)
        rows = int(np.clip(round(np.sqrt(count * aspect)), 1, count))
        self._row_starts = np.arange(rows + 1) * count // rows
        self._columns = np.diff(self._row_starts)
        row = np.repeat(np.arange(rows), self._columns)
        cell = np.column_stack([np.arange(count) - self._row_starts[row], row]) + 0.5
        if layout not in ("grid", "strips"):
            cell += rng.uniform(-0.5, 0.5, (count, 2)) * (0.5 if layout == "discs" else 1)
        self.centres = cell / np.column_stack([self._columns[row], [rows] * count]) * self._size_m
        self._tree = KDTree(self.centres)

    def __len__(self) -> int:
        return len(self.centres)

    def seeing(self, xy: Floats) -> tuple[Ints, Ints]:
        """Pairs of a point's index and a sector that sees it, in the order of the points."""
        if self._layout in ("grid", "strips"):
            east, north = np.clip(xy / self._size_m, 0, 1 - 1e-9).T
            row = (north * len(self._columns)).astype(np.int64)
            column = (east * self._columns[row]).astype(np.int64)
            return np.arange(len(xy)), self._row_starts[row] + column
        distance_m, sector = self._tree.query(xy, k=[1] if self._layout == "voronoi" else [1, 2, 3])
        if self._layout == "discs":
            seen = distance_m < 0.7 * self.spacing_m
        else:
            seen = distance_m < distance_m[:, :1] + 0.3 * self.spacing_m
        return np.nonzero(seen)[0], sector[seen]

    def outline(self, sector: int, most: int) -> Floats:
        """At most so many corners, (n, 2), of the water that a sector sees within the area."""
        centre = self.centres[sector]
        if self._layout in ("grid", "strips"):
            row = np.searchsorted(self._row_starts, sector, side="right") - 1
            half_m = self._size_m / (self._columns[row], len(self._columns)) / 2
            return centre + half_m * np.array([(-1, -1), (1, -1), (1, 1), (-1, 1)])
        angles = np.arange(_RAYS) * 2 * np.pi / _RAYS
        rim, step = np.tile(centre, (_RAYS, 1)), np.column_stack([np.cos(angles), np.sin(angles)])
        for step_m in 2 * self.spacing_m / 2 ** np.arange(_HALVINGS):
            tried = rim + step_m * step
            point, seen_by = self.seeing(tried)
            point = point[seen_by == sector]
            point = point[((tried[point] >= 0) & (tried[point] <= self._size_m)).all(axis=1)]
            rim[point] = tried[point]
        ring, tolerance_m = shapely.Polygon(rim), self.spacing_m / 1000
        while len(corners := shapely.get_coordinates(ring.simplify(tolerance_m))[:-1]) > most:
            tolerance_m *= 1.5
        return corners

    def scatter(self, rng: np.random.Generator) -> Floats:
        """(count, 2): one uniform point of each sector."""
        return np.array([self.sample(sector, 4, rng)[0] for sector in range(len(self))])

    def sample(self, sector: int, count: int, rng: np.random.Generator) -> Floats:
        """Up to `count` uniform points of one sector."""
        reach_m = self.spacing_m * (3 if self._layout == "strips" else 1.5)
        low = np.maximum(self.centres[sector] - reach_m, 0)
        high = np.minimum(self.centres[sector] + reach_m, self._size_m)
        xy = rng.uniform(low, high, (50 * count, 2))
        point, seen_by = self.seeing(xy)
        return xy[point[seen_by == sector][:count]]
