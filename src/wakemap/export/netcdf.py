"""The velocity grid as CF NetCDF: the heaviest pattern at each point, and every pattern's field."""

from collections.abc import Callable
from datetime import UTC, datetime
from importlib.metadata import version
from pathlib import Path

import netCDF4
import numpy as np
import pyproj

from wakemap.area import Floats
from wakemap.client import Velocities
from wakemap.export.source import Source

NO_PATTERN = "none"
"""The name of the layer for moving traffic that fits no pattern."""

# CF has no standard name for these. QGIS pairs "u-component of" with "v-component of", and
# also "eastward" with "northward".
_QUANTITIES: dict[str, tuple[str, str, Callable[[Velocities], Floats]]] = {
    "u": ("u-component of vessel velocity", "m s-1", lambda v: v.vx),
    "v": ("v-component of vessel velocity", "m s-1", lambda v: v.vy),
    "share": ("share of the moving traffic", "1", lambda v: v.weight),
    "cov_uu": ("east variance of one vessel", "m2 s-2", lambda v: v.cov[..., 0, 0]),
    "cov_uv": ("east-north covariance of one vessel", "m2 s-2", lambda v: v.cov[..., 0, 1]),
    "cov_vv": ("north variance of one vessel", "m2 s-2", lambda v: v.cov[..., 1, 1]),
    "mean_cov_uu": ("east variance of the mean", "m2 s-2", lambda v: v.mean_cov[..., 0, 0]),
    "mean_cov_uv": ("east-north covariance of the mean", "m2 s-2", lambda v: v.mean_cov[..., 0, 1]),
    "mean_cov_vv": ("north variance of the mean", "m2 s-2", lambda v: v.mean_cov[..., 1, 1]),
}


def write(source: Source, path: Path) -> None:
    grid = source.grid()
    ids = sorted(set(grid.found.pattern), key=lambda name: (name is None, name))
    with netCDF4.Dataset(path, "w") as file:
        file.setncatts(
            {
                "Conventions": "CF-1.8",
                "title": "Expected velocity of vessel traffic",
                "source": source.credit,
                "period": source.period,
                "digest": source.facts["digest"],
                "history": f"{datetime.now(UTC):%Y-%m-%dT%H:%M:%SZ} wakemap {version('wakemap')}",
            }
        )
        file.createVariable("crs", "i4").setncatts(pyproj.CRS(4326).to_cf())
        for name, values, standard_name, units, axis in (
            ("lat", grid.lat, "latitude", "degrees_north", "Y"),
            ("lon", grid.lon, "longitude", "degrees_east", "X"),
        ):
            file.createDimension(name, len(values))
            variable = file.createVariable(name, "f8", (name,))
            variable.setncatts({"standard_name": standard_name, "units": units, "axis": axis})
            variable[:] = values
        file.createDimension("pattern", len(ids))
        names = [name or NO_PATTERN for name in ids]
        _describe_patterns(file, names, source)

        heaviest = grid.found.heaviest()
        _field(file, "density", "moving vessels per unit area", "km-2", ())[:] = heaviest.density
        for name, (title, units, values_of) in _QUANTITIES.items():
            _field(file, name, title, units, ())[:] = values_of(heaviest)
            layers = _field(file, f"pattern_{name}", f"{title} by pattern", units, ("pattern",))
            layers.coordinates = "pattern_id pattern_name pattern_state"
            layers.setncatts({f"pattern_{band}": name for band, name in enumerate(names, 1)})
        for index, pattern_id in enumerate(ids):
            layer = grid.found.of_pattern(pattern_id)
            for name, (_, _, values_of) in _QUANTITIES.items():
                file[f"pattern_{name}"][index] = values_of(layer)


def _describe_patterns(file: netCDF4.Dataset, ids: list[str], source: Source) -> None:
    """`pattern` is the dimension's coordinate, by which xarray selects a layer. It is of
    characters: GDAL then numbers the bands, where strings would leave them all without a name."""
    known = source.patterns()
    file.createDimension("letter", longest := max(map(len, ids), default=1))
    variable = file.createVariable("pattern", "S1", ("pattern", "letter"))
    variable.setncatts({"long_name": "pattern id", "_Encoding": "ascii"})
    variable[:] = np.array(ids, f"S{longest}")
    for fact in "id", "name", "state":
        texts = ids if fact == "id" else [known.get(one, {}).get(fact) or "" for one in ids]
        variable = file.createVariable(f"pattern_{fact}", str, ("pattern",))
        variable.long_name = f"pattern {fact}"
        variable[:] = np.array(texts, object)
    for fact in "first_seen", "last_seen":
        variable = file.createVariable(f"pattern_{fact}", "f8", ("pattern",), fill_value=np.nan)
        variable.long_name = f"time when the pattern was {fact.replace('_', ' ')}"
        variable.setncatts({"units": "seconds since 1970-01-01 00:00:00", "calendar": "standard"})
        variable[:] = np.round([known.get(one, {}).get(fact, np.nan) for one in ids])


def _field(
    file: netCDF4.Dataset, name: str, title: str, units: str, leading: tuple[str, ...]
) -> netCDF4.Variable:
    variable = file.createVariable(
        name,
        "f4",
        (*leading, "lat", "lon"),
        compression="zlib",
        chunksizes=[1] * len(leading) + [len(file.dimensions[axis]) for axis in ("lat", "lon")],
        fill_value=np.nan,
    )
    variable.setncatts({"long_name": title, "units": units, "grid_mapping": "crs"})
    return variable
