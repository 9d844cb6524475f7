"""Watched water as a polygon that a craft accepts."""

import math

import numpy as np
import shapely

from wakemap.area import MARGIN_M, Area, Floats
from wakemap.batch import Polygon
from wakemap.readers.reports import Mask

IN_RANGE = 0.995
"""The share of a sensor's rows that lie within its range, if that is not stated."""
_SHORE_M = 300.0
"""Watched beyond the outermost rows."""
_APART_M = 4000.0
"""Rows that an empty square of this side parts are of two groups."""
_MOST_CORNERS = 32


def hull(x: Floats, y: Floats, known: shapely.Geometry | None = None) -> shapely.Geometry:
    points = np.r_[np.c_[x, y], shapely.get_coordinates(known)]
    if len(points) > 1000:  # Of a square's rows, any one will do.
        points = points[np.unique(points // 50 @ (1, 1j), return_index=True)[1]]
    return shapely.multipoints(points).convex_hull


def groups(x: Floats, y: Floats, area: Area) -> list[tuple[shapely.Geometry, Mask | None]]:
    """The water around each group of points, and which lie in it. No two groups overlap."""
    cells, cell = np.unique(x // _APART_M + 1j * (y // _APART_M), return_inverse=True)
    parts = shapely.box(cells.real, cells.imag, cells.real + 1.01, cells.imag + 1.01)
    count = math.inf
    while len(parts) < count:
        count, parts = len(parts), shapely.convex_hull(shapely.get_parts(shapely.union_all(parts)))
    masks = [shapely.contains_xy(part, cells.real + 0.5, cells.imag + 0.5)[cell] for part in parts]
    return [(around(hull(x[its], y[its]), area), its) for its in masks]


def around(shape: shapely.Geometry, area: Area, by_m: float = _SHORE_M) -> shapely.Geometry:
    reach = shapely.box(0, 0, area.width_m, area.height_m).buffer(MARGIN_M - 1)
    return shape.buffer(by_m, quad_segs=6).intersection(reach)


def polygon(convex: shapely.Geometry) -> Polygon | None:
    tolerance_m = 5.0
    while shapely.get_num_coordinates(simple := convex.simplify(tolerance_m)) > _MOST_CORNERS:
        tolerance_m *= 1.5
    if simple.area < 10:
        return None
    x, y = shapely.get_coordinates(simple)[:-1].T.tolist()
    return Polygon(tuple(x), tuple(y))
