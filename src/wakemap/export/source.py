"""What an export asks of a craft."""

import math
from dataclasses import dataclass, fields
from typing import Any

import msgspec
import numpy as np

from wakemap.area import Area, Floats
from wakemap.client import ClientError, Operator, Velocities
from wakemap.errors import WakemapError

MAX_GRID_POINTS = 250_000
_DEFAULT_GRID_POINTS = 160**2


@dataclass(frozen=True)
class Grid:
    """Candidates on a grid that is regular in degrees, so that any GIS can place it."""

    lon: Floats
    lat: Floats
    found: Velocities
    """Of shape (lat, lon)."""


class Source:
    """A craft's map, or the part of it that the patterns of `pattern_ids` make."""

    def __init__(
        self, operator: Operator, step_m: float | None, pattern_ids: tuple[str, ...], period: str
    ) -> None:
        self._operator = operator
        self._step_m = step_m
        self.period = period
        self.status = operator.status()
        self.area = msgspec.convert(self.status["area"], Area)
        self._chosen = set(map(self._resolve, pattern_ids))

    def _resolve(self, name: str) -> str:
        try:
            return self._operator.pattern(name, self.period)["pattern"]["id"]
        except ClientError as error:
            if error.status == 404:
                raise WakemapError(
                    f"there is no pattern {name!r}; see `wakemap patterns`"
                ) from None
            raise

    @property
    def credit(self) -> str:
        seen = f"{self.status['measurements']:,} measurements, as seen by {self.status['craft']}"
        return f"{seen} ({'all traffic so far' if self.period == 'all' else 'the present'})"

    def patterns(self) -> dict[str, dict[str, Any]]:
        """By id, dormant ones too."""
        return {pattern["id"]: pattern for pattern in self._operator.patterns("all")["patterns"]}

    def flows(self) -> dict[str, Any]:
        flows = self._operator.flows(self.period)["flows"]
        if self._chosen:
            flows["features"] = [f for f in flows["features"] if f["id"] in self._chosen]
        return flows

    def coastline(self) -> dict[str, Any] | None:
        try:
            return self._operator.read("/v1/coastline")
        except ClientError as error:
            if error.status == 404:
                return None
            raise

    def bounds(self) -> tuple[float, float, float, float]:
        """West, south, east and north of the area. Across the date line, east exceeds 180."""
        half_x, half_y = self.area.width_m / 2, self.area.height_m / 2
        lon, lat = self.area.to_lonlat(
            [0, half_x, 2 * half_x, half_x], [half_y, 0, half_y, 2 * half_y]
        )
        lon = unwrap(lon, self.area.lon)
        return lon[0], lat[1], lon[2], lat[3]

    def grid(self) -> Grid:
        width_m, height_m = self.area.width_m, self.area.height_m
        step_m = self._step_m or math.sqrt(width_m * height_m / _DEFAULT_GRID_POINTS)
        shape = np.maximum(np.round([width_m / step_m, height_m / step_m]), 2)
        if not shape.prod() <= MAX_GRID_POINTS:
            finest_m = math.ceil(1.01 * math.sqrt(width_m * height_m / MAX_GRID_POINTS))
            raise WakemapError(
                f"a step of {step_m:g} m gives more than {MAX_GRID_POINTS:,} grid points; "
                f"use {finest_m} m or more"
            )
        west, south, east, north = self.bounds()
        columns, rows = ((np.arange(count) + 0.5) / count for count in shape)
        lon, lat = west + (east - west) * columns, south + (north - south) * rows
        found = self._operator.velocity(self.period, lon=unwrap(lon, 0), lat=lat[:, None])
        if self._chosen:
            keep = np.array([name in self._chosen for name in found.pattern], bool)
            kept = (getattr(found, field.name)[keep] for field in fields(found)[1:])
            found = Velocities(found.shape, *kept)
        return Grid(lon, lat, found)


def unwrap(lon: Floats, centre: float) -> Floats:
    """The same meridians, within 180 degrees of `centre`."""
    return lon - 360 * np.round((lon - centre) / 360)
