"""What `wakemap export` and the map share: the grid, its CSV, and GeoJSON in and out."""

import csv
import io
import math
from collections.abc import Iterator, Mapping, Sequence
from dataclasses import dataclass, fields
from datetime import UTC, datetime
from itertools import pairwise
from typing import Any

import msgspec
import numpy as np
from numpy.typing import NDArray

from wakemap.area import MARGIN_M, Area, Floats
from wakemap.errors import WakemapError
from wakemap.replies import REMEDIES
from wakemap.velocities import MAX_CELLS_ACROSS, Densities, Velocities

Box = tuple[float, float, float, float]
"""West, south, east and north. Across the date line, east exceeds 180."""
MAX_GRID_POINTS = 250_000
NOT_WATCHED = "not watched"
NARROW = "none"
"""In a grid, the `margin_cause` of a margin that is not wide."""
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
        """One row for each candidate, and one without a velocity for each point that has none.

        The first full row and its parallel lead: some readers type a column by its first rows.
        """
        found, size = self.found, self.lon.size * self.lat.size
        point = np.r_[found.point, np.setdiff1d(np.arange(size), found.point)]
        first = next(iter(found.point[found.densities.watched_s.ravel()[found.point] > 0]), 0)
        turn = (point - first + first % self.lon.size) % size
        order = np.argsort(np.where(header & (point == first), -1, turn), kind="stable")
        point, bare = point[order], len(point) - len(found.point)
        row, column = np.unravel_index(point, found.shape)
        lon, lat = unwrap(self.lon, 0)[column], self.lat[row]
        x, y = area.to_xy(lon, lat)
        columns = {"lon": lon.round(6), "lat": lat.round(6), "x": x.round(1), "y": y.round(1)}
        for name, values in found.columns().items():
            if name == "pattern":
                columns[name] = np.r_[values, np.full(bare, None)][order]
            elif name not in ("point", "parts", *(field.name for field in fields(Densities))):
                padded = np.r_[values, np.full(bare, np.nan)]
                columns[name] = padded[order].round(_DIGITS.get(name, 7))
        columns["course_deg"] %= 360
        columns |= _water_columns(found.densities, point)
        table = csv.writer(text := io.StringIO())
        if header:
            table.writerow(columns)
        table.writerows(zip(*map(_cells, columns.values()), strict=True))
        return text.getvalue().encode()


def _water_columns(densities: Densities, point: NDArray[np.intp]) -> dict[str, NDArray[Any]]:
    watched_s, last_t = densities.watched_s.ravel()[point], densities.last_watched.ravel()[point]
    causes = densities.margin_cause.ravel()[point]
    dates = np.datetime_as_string(np.nan_to_num(last_t).round().astype("M8[s]"), timezone="UTC")
    return {
        "density": densities.density.ravel()[point].round(_DIGITS["density"]),
        "water": np.where(watched_s > 0, "watched", NOT_WATCHED),
        "watched_s": watched_s,
        "last_watched": np.where(np.isnan(last_t), "", dates),
        "density_low": densities.density_low.ravel()[point],
        "density_high": densities.density_high.ravel()[point],
        "margin_cause": np.where(causes.astype(bool), causes, NARROW),
    }


def _cells(values: NDArray[Any]) -> list[Any]:
    """NaN is an empty cell."""
    if values.dtype.kind == "f":
        return list(np.where(np.isnan(values), None, values))  # type: ignore[call-overload]
    return list(values.tolist())


def bounds(area: Area) -> Box:
    half_x, half_y = area.width_m / 2, area.height_m / 2
    lon, lat = area.to_lonlat([0, half_x, 2 * half_x, half_x], [half_y, 0, half_y, 2 * half_y])
    lon = unwrap(lon, area.lon)
    return lon[0], lat[1], lon[2], lat[3]


def surroundings(area: Area) -> Box:
    """As `bounds`, but around all positions that a row or an answer may have."""
    reach_m = math.hypot(area.width_m, area.height_m) / 2 + 2 * MARGIN_M
    reach_deg, sideways_deg = reach_m / _SHORTEST_DEGREE_M, 180.0
    if abs(area.lat) + reach_deg < 90:
        sine = math.sin(math.radians(reach_deg)) / math.cos(math.radians(area.lat))
        sideways_deg = math.degrees(math.asin(sine))
    south, north = max(area.lat - reach_deg, -90), min(area.lat + reach_deg, 90)
    return area.lon - sideways_deg, south, area.lon + sideways_deg, north


def axes(
    area: Area, step_m: float | None = None, extents: Sequence[Mapping[str, Any]] = ()
) -> tuple[Floats, Floats]:
    """The longitudes and the latitudes of the area, and of whole steps more as far as the patterns'
    `extents` reach beyond it. So a point of the area stays where it is as the patterns grow."""
    west, south, east, north = bounds(area)
    low, size = np.array([west, south]), np.array([east - west, north - south])
    corners = [(box["west"], box["south"]) for box in extents]
    corners += [(box["east"], box["north"]) for box in extents]
    reach = np.array(corners, float).reshape(-1, 2)
    reach[:, 0] = unwrap(reach[:, 0], area.lon)
    reach = np.vstack([(reach - low) / size, (0, 0), (1, 1)])  # In the area's widths and heights.
    size_m = np.array([area.width_m, area.height_m])
    finest_m = math.sqrt((np.ptp(reach, axis=0) * size_m).prod() / MAX_GRID_POINTS)
    finest_m = math.ceil(1.01 * finest_m)
    step_m = step_m or max(math.sqrt(size_m.prod() / _DEFAULT_GRID_POINTS), finest_m)
    shape = np.maximum(np.round(size_m / step_m), 2)
    first, end = np.floor(reach.min(axis=0) * shape), np.ceil(reach.max(axis=0) * shape)
    if not (end - first).prod() <= MAX_GRID_POINTS:
        raise WakemapError(
            f"a step of {step_m:g} m gives more than {MAX_GRID_POINTS:,} grid points; "
            f"use {finest_m} m or more"
        )
    columns, rows = ((np.arange(first[k], end[k]) + 0.5) / shape[k] for k in range(2))
    return west + size[0] * columns, south + size[1] * rows


def around(lon: Floats, lat: Floats) -> Box:
    """The box whose cells have these centres, two or more each way."""
    half_lon, half_lat = (lon[1] - lon[0]) / 2, (lat[1] - lat[0]) / 2
    return lon[0] - half_lon, lat[0] - half_lat, lon[-1] + half_lon, lat[-1] + half_lat


def tiles(low: float, high: float, count: int) -> list[tuple[float, float, int]]:
    """One axis of a grid, in the parts that a call for densities takes: their edges and cells."""
    edges = np.linspace(low, high, count + 1).tolist()
    cuts = pairwise([*range(0, count, MAX_CELLS_ACROSS), count])
    return [(edges[first], edges[end], end - first) for first, end in cuts]


def centres(box: Box, columns: int, rows: int) -> tuple[Floats, Floats]:
    """The longitudes and the latitudes of so many equal cells."""
    west, south, east, north = box
    across, up = ((np.arange(count) + 0.5) / count for count in (columns, rows))
    return west + (east - west) * across, south + (north - south) * up


def unwrap(lon: Floats, centre: float | Floats) -> Floats:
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
        feature | {"properties": dict(_for_gis(feature["properties"]))}
        for feature in flows["features"]
    ]
    return msgspec.json.encode(flows | {"features": features}) + b"\n"


def _for_gis(properties: dict[str, Any]) -> Iterator[tuple[str, Any]]:
    """A GIS knows a time by its ISO form, and a shapefile has no lists."""
    for name, value in properties.items():
        if name in ("first_seen", "last_seen"):
            seconds = min(max(round(value), 0), 2**32)  # 0.2.0 stored any time that it was given.
            yield name, datetime.fromtimestamp(seconds, UTC)
        elif name == "vessels_margin":
            yield from zip(("vessels_low", "vessels_high"), value, strict=True)
        elif name == "margin_cause":
            yield from ((name, value), ("remedy", REMEDIES.get(value)))
        else:
            yield name, " ".join(map(str, value)) if isinstance(value, list) else value
