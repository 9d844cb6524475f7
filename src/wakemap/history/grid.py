"""The fixed squares and civil days on which a fleet's past is added up.

A place is complex: metres east, plus i times metres north. A day is its date's ordinal.
"""

import math
from dataclasses import dataclass
from datetime import date, datetime, time
from functools import cached_property, lru_cache
from importlib import resources
from zoneinfo import ZoneInfo

import numpy as np
import shapely
from numpy.typing import NDArray

from wakemap.area import Area, Floats
from wakemap.batch import Disc, Polygon

Ints = NDArray[np.int64]
Places = NDArray[np.complex128]
Cover = tuple[Ints, Floats]
"""Some squares, and how much of each lies in some water."""

_LEAST_SQUARE_M, _MOST_ACROSS = 256, 256


@lru_cache
def _zone(name: str) -> ZoneInfo:
    """From the package that came with this release. A craft's system may have older rules."""
    with resources.files("tzdata.zoneinfo").joinpath(name).open("rb") as file:
        return ZoneInfo.from_file(file, name)


@dataclass(frozen=True)
class Grid:
    area: Area
    time_zone: str = "UTC"

    @cached_property
    def square_m(self) -> float:
        across = max(self.area.width_m, self.area.height_m) / _LEAST_SQUARE_M / _MOST_ACROSS
        return float(_LEAST_SQUARE_M << max(math.ceil(math.log2(across)), 0))

    @cached_property
    def columns(self) -> int:
        return math.ceil(self.area.width_m / self.square_m)

    @cached_property
    def rows(self) -> int:
        return math.ceil(self.area.height_m / self.square_m)

    @property
    def size(self) -> int:
        return self.columns * self.rows

    def day(self, t: float) -> int:
        return datetime.fromtimestamp(t, _zone(self.time_zone)).toordinal()

    def start(self, day: int) -> float:
        """A day may have 23 or 25 hours."""
        return datetime.combine(date.fromordinal(day), time(), _zone(self.time_zone)).timestamp()

    def squares(self, places: Places) -> tuple[Ints, NDArray[np.bool_]]:
        """Those of the places that lie on the grid, and which places these are."""
        column, row = places.real // self.square_m, places.imag // self.square_m
        inside = (column >= 0) & (column < self.columns) & (row >= 0) & (row < self.rows)
        return (row * self.columns + column)[inside].astype(np.int64), inside

    def within(self, x0: float, y0: float, x1: float, y1: float) -> tuple[Ints, Places]:
        """The squares that a box touches, and their centres."""
        size = self.square_m
        column = np.arange(max(int(x0 // size), 0), min(int(x1 // size) + 1, self.columns))
        row = np.arange(max(int(y0 // size), 0), min(int(y1 // size) + 1, self.rows))[:, None]
        return (row * self.columns + column).ravel(), size * (
            column + 0.5 + 1j * (row + 0.5)
        ).ravel()

    def cover(self, shape: shapely.Geometry) -> Cover:
        if shape.is_empty:
            return np.zeros(0, np.int64), np.zeros(0)
        (at, centres), half = self.within(*shape.bounds), self.square_m / 2
        x, y = centres.real, centres.imag
        boxes = shapely.box(x - half, y - half, x + half, y + half)
        shapely.prepare(shape)
        share = shapely.contains(shape, boxes).astype(float)
        edge = shapely.intersects(shape, boxes) & (share == 0)
        share[edge] = shapely.area(shapely.intersection(boxes[edge], shape)) / self.square_m**2
        return at[share > 0], share[share > 0]


def shape_of(water: Disc | Polygon) -> shapely.Geometry:
    if isinstance(water, Disc):
        return shapely.Point(water.x, water.y).buffer(water.range_m)
    return shapely.make_valid(shapely.Polygon(zip(water.x, water.y, strict=True)))


@lru_cache(16)
def watched(grid: Grid, water: Disc | Polygon) -> Cover:
    if isinstance(water, Polygon) or water.range_m < 2 * grid.square_m:
        return grid.cover(shape_of(water))
    x, y, range_m = water.x, water.y, water.range_m
    at, centres = grid.within(x - range_m, y - range_m, x + range_m, y + range_m)
    share = ((range_m - abs(centres - complex(x, y))) / grid.square_m + 0.5).clip(0, 1)
    return at[share > 0], share[share > 0]
