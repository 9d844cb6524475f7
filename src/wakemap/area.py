"""The fleet's area, and the conversion between degrees and metres within it."""

from functools import cache
from typing import Any

import msgspec
import numpy as np
from numpy.typing import ArrayLike, NDArray

Floats = NDArray[np.float64]

KNOT_M_S = 1852 / 3600
MARGIN_M = 100_000.0
"""How far outside the area a position may lie."""
MAX_SPEED_M_S = 100.0


class Area(msgspec.Struct, frozen=True):
    """A rectangle around a centre. `x` and `y` are metres from its south-west corner."""

    lon: float = -4.0
    lat: float = 53.8
    width_m: float = 40_000.0
    height_m: float = 40_000.0

    def to_xy(self, lon: ArrayLike, lat: ArrayLike) -> tuple[Floats, Floats]:
        x, y = _projection(self)(np.asarray(lon, float), np.asarray(lat, float))
        return np.asarray(x), np.asarray(y)

    def to_lonlat(self, x: ArrayLike, y: ArrayLike) -> tuple[Floats, Floats]:
        lon, lat = _projection(self)(np.asarray(x, float), np.asarray(y, float), inverse=True)
        return np.asarray(lon), np.asarray(lat)

    def true_north(self, x: Floats, y: Floats) -> Floats:
        """The angle from the y axis to true north at each point, in radians anticlockwise."""
        lon, lat = self.to_lonlat(x, y)
        south, north = (self.to_xy(lon, np.clip(lat + step, -90, 90)) for step in (-1e-3, 1e-3))
        return np.arctan2(south[0] - north[0], north[1] - south[1])

    def distance_m(self, x: Floats, y: Floats) -> Floats:
        """How far each point lies outside the area; zero within it."""
        return np.hypot(x - np.clip(x, 0, self.width_m), y - np.clip(y, 0, self.height_m))


@cache
def _projection(area: Area) -> Any:
    import pyproj  # Tens of megabytes, which a craft that is spoken to in metres never needs.

    return pyproj.Proj(
        proj="aeqd",
        ellps="WGS84",
        lon_0=area.lon,
        lat_0=area.lat,
        x_0=area.width_m / 2,
        y_0=area.height_m / 2,
    )
