"""The water by when it was last watched: as GeoJSON, and as the bands that a picture shades."""

from collections.abc import Iterator
from datetime import UTC, datetime
from itertools import pairwise
from typing import Any

import numpy as np
import shapely
from numpy.typing import NDArray
from shapely.affinity import affine_transform, translate

from wakemap.client import Densities
from wakemap.export.source import Source
from wakemap.gis import NOT_WATCHED, Box

_AGES_S = {0: "fresh", 300: "over 5 min old", 3600: "over 1 h old", 86_400: "over 1 d old"}
"""Each band begins at this age. An age counts back from the last that any water was watched."""
FRESH = _AGES_S[0]


def bands(water: Densities, now_t: float) -> Iterator[tuple[str, NDArray[np.bool_]]]:
    """The name and the cells of each band that has any. No date counts as after `now_t`."""
    watched = water.watched_s > 0
    last_t = water.last_watched.clip(max=now_t)
    age_s = last_t.max(initial=0, where=watched) - last_t
    for least_s, most_s in pairwise([*_AGES_S, np.inf]):
        if (cells := watched & (age_s >= least_s) & (age_s < most_s)).any():
            yield _AGES_S[int(least_s)], cells
    if not watched.all():
        yield NOT_WATCHED, ~watched


def features(source: Source) -> dict[str, Any]:
    water, found = source.water(box := source.box), []
    for name, cells in bands(water, source.now_t):
        properties: dict[str, Any] = {"water": name, "watched_from": None, "watched_to": None}
        if name != NOT_WATCHED:
            last_t = water.last_watched[cells]
            properties["watched_from"] = datetime.fromtimestamp(last_t.min(), UTC)
            properties["watched_to"] = datetime.fromtimestamp(last_t.max(), UTC)
        geometry = _outline(cells, box).__geo_interface__
        found.append({"type": "Feature", "geometry": geometry, "properties": properties})
    return {"type": "FeatureCollection", "features": found}


def _outline(cells: NDArray[np.bool_], box: Box) -> shapely.MultiPolygon:
    """In degrees, cut at the date line."""
    row, column = np.nonzero(cells)
    whole = shapely.union_all(shapely.box(column, row, column + 1, row + 1)).simplify(0)
    west, south, east, north = box
    width, height = (east - west) / cells.shape[1], (north - south) / cells.shape[0]
    whole = affine_transform(whole, [width, 0, 0, height, west, south])
    world = shapely.box(-180, -90, 180, 90)
    parts = shapely.get_parts([translate(whole, turn) & world for turn in (-360, 0, 360)])
    polygons = shapely.MultiPolygon([part for part in parts if part.area])
    return shapely.orient_polygons(shapely.transform(polygons, lambda xy: xy.round(6)))
