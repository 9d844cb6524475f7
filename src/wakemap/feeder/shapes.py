"""Watched water as a polygon that a craft accepts."""

import math
from collections.abc import Iterator
from itertools import product

import numpy as np
import shapely

from wakemap.area import MARGIN_M, Area, Floats
from wakemap.batch import Batch, Polygon
from wakemap.readers.reports import Mask

IN_RANGE = 0.995
"""The share of a sensor's rows that lie within its range, if that is not stated."""
_SHORE_M = 300.0
"""Watched beyond the outermost rows."""
_EDGE_M, _EDGE_SHARE, _EXITS = 25.0, 0.005, 3
"""Where so many vessels leave, only this much is; or that share of the water's extent."""
_APART_M = 4000.0
"""Rows that an empty square of this side parts are of two groups."""
_MOST_CORNERS, _SLIVER_M = 32, 100.0
"""Rounding leaves strips of up to twice this width, between waters and around them."""


def hull(x: Floats, y: Floats, known: shapely.Geometry | None = None) -> shapely.Geometry:
    points = np.r_[np.c_[x, y], shapely.get_coordinates(known)]
    if len(points) > 1000:  # Of a square's rows, any one will do.
        points = points[np.unique(points // 50 @ (1, 1j), return_index=True)[1]]
    return shapely.multipoints(points).convex_hull


def groups(
    x: Floats, y: Floats, area: Area, known: list[shapely.Geometry], exits: Batch, lost_s: float
) -> Iterator[tuple[shapely.Geometry, Mask | None]]:
    """The water around each group of points and `known` waters, and which points lie in it. No two
    groups overlap. `exits` are the last rows of vessels that were then unseen for `lost_s`."""
    cells, cell = np.unique(x // _APART_M + 1j * (y // _APART_M), return_inverse=True)
    centres = shapely.points(_APART_M * (np.c_[cells.real, cells.imag] + 0.5))
    parts, count = (
        [*shapely.buffer(centres, _APART_M / 2, cap_style="square"), *known],
        math.inf,
    )
    while len(parts) < count:
        count, parts = len(parts), hulls(shapely.union_all(parts))
    for part in parts:
        its = shapely.contains(part, centres)[cell]
        water = around(hull(x[its], y[its]), area)
        if len(there := exits[shapely.contains_xy(part, exits.x, exits.y)]) >= _EXITS:
            water = _in_sight(water, x[its] + 1j * y[its], there, lost_s)
        yield shapely.union_all([water, *filter(part.intersects, known)]).convex_hull, its


def _in_sight(
    water: shapely.Geometry, places: np.ndarray, exits: Batch, lost_s: float
) -> shapely.Geometry:
    """Without its shore beyond each side by which vessels leave, at over 30 degrees."""
    outline = shapely.linestrings(np.c_[places.real, places.imag]).convex_hull
    corners = shapely.get_coordinates(outline.simplify(0).normalize()) @ (1, 1j)
    sides, far_m = np.diff(corners), water.length
    if outline.area < 1:  # A line has two ends.
        sides = 1j * np.array([1, -1]) * (corners[-1] - corners[0])
    margin_m = max(_EDGE_M, _EDGE_SHARE * far_m / 2)
    for outward in 1j * sides[sides != 0] / abs(sides[sides != 0]):
        edge = corners[(corners / outward).real.argmax()]
        left_m = ((edge - exits.x - 1j * exits.y) / outward).real
        velocity = (exits.vx + 1j * exits.vy) / outward
        if (
            np.sum((velocity.real > abs(velocity) / 2) & (left_m < lost_s * velocity.real))
            >= _EXITS
        ):
            box = edge + outward * (margin_m + far_m * np.array([1j, -1j, -1 - 1j, -1 + 1j]))
            water &= shapely.Polygon(np.c_[box.real, box.imag])
    return water


def hulls(water: shapely.Geometry) -> list[shapely.Geometry]:
    """Of its separate parts."""
    return list(shapely.convex_hull(shapely.get_parts(_smoothed(water, _SLIVER_M))))


def without(water: shapely.Geometry, other: shapely.Geometry) -> shapely.Geometry:
    return _smoothed(water - other, -_SLIVER_M) if water.intersects(other) else water


def _smoothed(shape: shapely.Geometry, by_m: float) -> shapely.Geometry:
    return shape.buffer(by_m, join_style="mitre").buffer(-by_m, join_style="mitre")


def around(shape: shapely.Geometry, area: Area, by_m: float = _SHORE_M) -> shapely.Geometry:
    reach = shapely.box(0, 0, area.width_m, area.height_m).buffer(MARGIN_M - 1)
    return shape.buffer(by_m, quad_segs=6).intersection(reach)


def polygon(shape: shapely.Geometry) -> Polygon | None:
    tolerance_m = 5.0
    while shapely.get_num_coordinates(simple := shape.simplify(tolerance_m)) > _MOST_CORNERS:
        tolerance_m *= 1.5
    if simple.area < 10:
        return None
    x, y = shapely.get_coordinates(simple)[:-1].T.tolist()
    return Polygon(tuple(x), tuple(y))


def polygons(water: shapely.Geometry) -> Iterator[Polygon]:
    """Of any shape. A part with a hole or too many corners is cut in four."""
    for part in shapely.get_parts(water.simplify(_SLIVER_M / 5)):
        if shapely.get_num_interior_rings(part) or shapely.count_coordinates(part) > _MOST_CORNERS:
            west, south, east, north = part.bounds
            for x, y in product((west, east), (south, north)):
                yield from polygons(part & shapely.box(x, y, *part.envelope.centroid.coords[0]))
        elif found := polygon(part):
            yield found
