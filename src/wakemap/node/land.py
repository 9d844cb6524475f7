"""The fleet's land, from the coastline in its bundle, as the posterior asks about it."""

from functools import cached_property
from typing import Any

import msgspec
import numpy as np
from numpy.typing import NDArray

from wakemap.area import Area, Floats
from wakemap.gis import outlines, surroundings

_LONGEST_EDGE_DEG = 0.05
"""An edge is straight in degrees, so a longer one would bend on the area's plane."""


class Land:
    """The polygons of some GeoJSON. Lines have no inside, and a `rough` feature is only drawn."""

    def __init__(self, coastline: bytes | None, area: Area) -> None:
        self._coastline, self._area = coastline, area

    def __call__(self, xy: Floats) -> NDArray[np.bool_]:
        """Whether each of (n, 2) points is ashore."""
        ashore = np.zeros(len(xy), bool)
        if self._polygons:
            import shapely

            tree = shapely.STRtree(shapely.points(xy))
            ashore[tree.query(self._polygons, "intersects")[1]] = True
        return ashore

    @cached_property
    def _polygons(self) -> list[Any]:
        shapes = outlines(msgspec.json.decode(self._coastline or b"null"), with_rough=False)
        if not (found := [rings for rings, filled in shapes if filled and len(rings[0]) > 2]):
            return []
        import shapely  # Only a fleet that has land pays for it.

        drawn = [
            shapely.Polygon(shell, [h for h in holes if len(h) > 2]) for shell, *holes in found
        ]
        # Real files have shores that cross themselves, and rocks that were rounded to a point.
        valid = shapely.make_valid(drawn, method="structure", keep_collapsed=False)
        # On the area's plane, land on the far side of the Earth would be a ring around the area.
        west, south, east, north = surroundings(self._area)
        boxes = [[shapely.box(west + turn, south, east + turn, north)] for turn in (-360, 0, 360)]
        near = shapely.get_parts(shapely.intersection(valid, boxes).ravel())
        metres = shapely.transform(
            shapely.segmentize(near[shapely.area(near) > 0], _LONGEST_EDGE_DEG),
            lambda lonlat: np.column_stack(self._area.to_xy(*lonlat.T)),
        )
        shapely.prepare(metres)
        return list(metres)
