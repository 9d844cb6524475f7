"""What `wakemap export` and the map share: the grid, its CSV, and GeoJSON in and out."""

import csv
import io
import math
from collections.abc import Iterator
from dataclasses import dataclass
from datetime import UTC, datetime
from typing import Any

import msgspec
import numpy as np

from wakemap.area import MARGIN_M, Area, Floats
from wakemap.errors import WakemapError
from wakemap.velocities import Velocities

MAX_GRID_POINTS = 250_000
_DEFAULT_GRID_POINTS = 160**2
_SHORTEST_DEGREE_M = 110_500
_DIGITS = {"weight": 5, "vx": 4, "vy": 4, "speed_kn": 2, "course_deg": 1, "density": 5}


@dataclass(frozen=True)
class Grid:
    """Candidates on a grid that is regular in degrees, so that any GIS can place it."""

    lon: Floats
    lat: Floats
    found: Velocities
    """Of shape (lat, lon)."""

    def csv(self, area: Area, header: bool = True) -> bytes:
        """One row for each candidate at each point that has traffic."""
        row, column = np.unravel_index(self.found.point, self.found.shape)
        lon, lat = unwrap(self.lon, 0)[column], self.lat[row]
        x, y = area.to_xy(lon, lat)
        columns = {"lon": lon.round(6), "lat": lat.round(6), "x": x.round(1), "y": y.round(1)}
        for name, values in self.found.columns().items():
            if name not in ("point", "parts"):
                columns[name] = values if name == "pattern" else values.round(_DIGITS.get(name, 7))
        columns["course_deg"] %= 360
        table = csv.writer(text := io.StringIO())
        table.writerows([columns] * header)
        table.writerows(zip(*(values.tolist() for values in columns.values()), strict=True))
        return text.getvalue().encode()


def bounds(area: Area) -> tuple[float, float, float, float]:
    """West, south, east and north. Across the date line, east exceeds 180."""
    half_x, half_y = area.width_m / 2, area.height_m / 2
    lon, lat = area.to_lonlat([0, half_x, 2 * half_x, half_x], [half_y, 0, half_y, 2 * half_y])
    lon = unwrap(lon, area.lon)
    return lon[0], lat[1], lon[2], lat[3]


def surroundings(area: Area) -> tuple[float, float, float, float]:
    """As `bounds`, but around all positions that a row or an answer may have."""
    reach_m = math.hypot(area.width_m, area.height_m) / 2 + 2 * MARGIN_M
    reach_deg, sideways_deg = reach_m / _SHORTEST_DEGREE_M, 180.0
    if abs(area.lat) + reach_deg < 90:
        sine = math.sin(math.radians(reach_deg)) / math.cos(math.radians(area.lat))
        sideways_deg = math.degrees(math.asin(sine))
    south, north = max(area.lat - reach_deg, -90), min(area.lat + reach_deg, 90)
    return area.lon - sideways_deg, south, area.lon + sideways_deg, north


def axes(area: Area, step_m: float | None = None) -> tuple[Floats, Floats]:
    """The longitudes and the latitudes."""
    step_m = step_m or math.sqrt(area.width_m * area.height_m / _DEFAULT_GRID_POINTS)
    shape = np.maximum(np.round([area.width_m / step_m, area.height_m / step_m]), 2)
    if not shape.prod() <= MAX_GRID_POINTS:
        finest_m = math.ceil(1.01 * math.sqrt(area.width_m * area.height_m / MAX_GRID_POINTS))
        raise WakemapError(
            f"a step of {step_m:g} m gives more than {MAX_GRID_POINTS:,} grid points; "
            f"use {finest_m} m or more"
        )
    west, south, east, north = bounds(area)
    columns, rows = ((np.arange(count) + 0.5) / count for count in shape)
    return west + (east - west) * columns, south + (north - south) * rows


def unwrap(lon: Floats, centre: float) -> Floats:
    """The same meridians, within 180 degrees of `centre`."""
    return lon - 360 * np.round((lon - centre) / 360)


def outlines(shape: Any, with_rough: bool = True) -> Iterator[tuple[list[Floats], bool]]:
    """Each line of some GeoJSON, or a polygon's shore and lakes, as (n, 2); and if it is one."""
    match shape:
        case {"properties": {"rough": True}} if not with_rough:
            pass
        case {"type": "Feature", "geometry": geometry}:
            yield from outlines(geometry, with_rough)
        case {"features": parts} | {"geometries": parts}:
            for part in parts:
                yield from outlines(part, with_rough)
        case {"type": "MultiLineString" | "MultiPolygon" as kind, "coordinates": parts}:
            for part in parts:
                yield from outlines({"type": kind.removeprefix("Multi"), "coordinates": part})
        case {"type": "LineString" | "Polygon" as kind, "coordinates": [[_, *_], *_] as parts}:
            lines = parts if kind == "Polygon" else [parts]
            rings = [np.array([(p[0], p[1]) for p in line], float) for line in lines if line]
            yield rings, kind == "Polygon"


def geojson(flows: dict[str, Any]) -> bytes:
    features = [
        feature | {"properties": {k: _for_gis(k, v) for k, v in feature["properties"].items()}}
        for feature in flows["features"]
    ]
    return msgspec.json.encode(flows | {"features": features}) + b"\n"


def _for_gis(name: str, value: Any) -> Any:
    """A GIS knows a time by its ISO form, and a shapefile has no lists."""
    if name in ("first_seen", "last_seen"):
        seconds = min(max(round(value), 0), 2**32)  # 0.2.0 stored any time that it was given.
        return datetime.fromtimestamp(seconds, UTC)
    return " ".join(map(str, value)) if isinstance(value, list) else value
