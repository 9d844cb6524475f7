"""Watched water as a polygon that a craft accepts."""

import numpy as np
import shapely

from wakemap.area import MARGIN_M, Area, Floats
from wakemap.batch import Polygon

IN_RANGE = 0.995
"""The share of a sensor's rows that lie within its range, if that is not stated."""
_SHORE_M = 300.0
"""Watched beyond the outermost rows."""
_MOST_CORNERS = 32


def hull(x: Floats, y: Floats, known: shapely.Geometry | None = None) -> shapely.Geometry:
    points = np.r_[np.c_[x, y], shapely.get_coordinates(known)]
    if len(points) > 1000:  # Of a square's rows, any one will do.
        points = points[np.unique(points // 50 @ (1, 1j), return_index=True)[1]]
    return shapely.multipoints(points).convex_hull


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
