"""The fleet's land, from the coastline in its bundle, as the posterior asks about it."""

from collections.abc import Iterator
from functools import cached_property
from typing import Any

import msgspec
import numpy as np
from numpy.typing import NDArray

from wakemap.area import Area, Floats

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
        found = list(_rings(msgspec.json.decode(self._coastline))) if self._coastline else []
        if not found:
            return []
        import shapely  # Only a fleet that has land pays for it.

        degrees = [shapely.Polygon(shell, holes) for shell, *holes in found]
        metres = shapely.transform(
            shapely.segmentize(degrees, _LONGEST_EDGE_DEG),
            lambda lonlat: np.column_stack(self._area.to_xy(*lonlat.T)),
        )
        shapely.prepare(metres)
        return list(metres)


def _rings(shape: dict[str, Any]) -> Iterator[list[list[list[float]]]]:
    """Each polygon's shell and holes, without heights or rings too short to have an inside."""
    if isinstance(about := shape.get("properties"), dict) and about.get("rough") is True:
        return
    if shape["type"] in ("Polygon", "MultiPolygon"):
        for rings in shape["coordinates"] if "Multi" in shape["type"] else [shape["coordinates"]]:
            if rings and len(rings[0]) > 3:
                yield [[point[:2] for point in ring] for ring in rings if len(ring) > 3]
    for part in shape.get("features") or shape.get("geometries") or [shape.get("geometry")]:
        if part:
            yield from _rings(part)
