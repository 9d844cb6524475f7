"""Checks a user's coastline before it goes into every bundle."""

import json
from pathlib import Path

import msgspec
import numpy as np

from wakemap.area import MARGIN_M, Area
from wakemap.errors import WakemapError
from wakemap.gis import outlines

MAX_BYTES = 8 << 20


def read(path: Path | None, area: Area) -> bytes | None:
    """The file, if one is given, as compact GeoJSON in UTF-8."""
    if path is None:
        return None
    if path.stat().st_size > MAX_BYTES:
        raise WakemapError(f"{path} exceeds {MAX_BYTES >> 20} MB; clip it to the area, or simplify")
    try:
        shape = json.loads(path.read_bytes())
        lines = [line for rings, _ in outlines(shape) for line in rings]
        compact = msgspec.json.encode(shape)
    except (ValueError, TypeError, LookupError, RecursionError) as error:
        raise WakemapError(f"{path} is not GeoJSON ({error!r}); convert it with ogr2ogr") from None
    if not lines:
        raise WakemapError(f"{path} has no polygons or lines")
    lon, lat = np.concatenate(lines).T
    if not ((abs(lon) <= 360) & (abs(lat) <= 90)).all():
        raise WakemapError(f"{path} is not in degrees of longitude, latitude; save it in EPSG:4326")
    x, y = area.to_xy(lon, lat)
    nearest = (
        np.clip(area.width_m / 2, x.min(), x.max()),
        np.clip(area.height_m / 2, y.min(), y.max()),
    )
    if area.distance_m(*nearest) > MARGIN_M:
        raise WakemapError(
            f"{path} lies far from the fleet's area at {area.lon:g},{area.lat:g}; check --centre,"
            " and that longitude comes before latitude"
        )
    return compact
