"""The velocity grid as CF NetCDF: the heaviest pattern at each point, and every pattern's field."""

import shutil
import tempfile
from collections.abc import Callable
from datetime import UTC, datetime
from importlib.metadata import version
from pathlib import Path
from typing import Any, Literal

import netCDF4
import numpy as np
import pyproj
from numpy.ma import masked_invalid

from wakemap.area import Floats
from wakemap.client import Densities, Velocities
from wakemap.export.source import Source
from wakemap.gis import NARROW
from wakemap.replies import REMEDIES

NO_PATTERN = "none"
"""The name of the layer for moving traffic that fits no pattern."""

_TIME = {"units": "seconds since 1970-01-01 00:00:00", "calendar": "standard"}
_MISSING = -9999.0
"""Not NaN, which GRIB tools take for a value."""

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
    """By way of the system's temporary folder: the library names no cause if a write fails."""
    with tempfile.TemporaryDirectory() as folder:
        try:
            _write(source, draft := Path(folder, path.name))
        except RuntimeError as error:
            raise OSError(f"{error}; is there room in {Path(folder).parent}?") from error
        shutil.copyfile(draft, path)


def _write(source: Source, path: Path) -> None:
    grid = source.grid()
    ids = sorted(set(grid.found.pattern), key=lambda name: (name is None, name))
    with netCDF4.Dataset(path, "w") as file:
        file.setncatts(
            {
                "Conventions": "CF-1.8",
                "title": "Expected velocity of vessel traffic",
                "source": source.credit,
                "period": source.period if source.at is None else "at",
                "digest": source.facts["digest"],
                "history": f"{datetime.now(UTC):%Y-%m-%dT%H:%M:%SZ} wakemap {version('wakemap')}",
            }
        )
        file.createVariable("crs", "i4").setncatts(pyproj.CRS(4326).to_cf())
        for name, values, standard_name, units, axis in (
            ("lat", grid.lat, "latitude", "degrees_north", "Y"),
            ("lon", grid.lon + 360 * (grid.lon[0] < -180), "longitude", "degrees_east", "X"),
        ):
            file.createDimension(name, len(values))
            variable = file.createVariable(name, "f8", (name,))
            variable.setncatts({"standard_name": standard_name, "units": units, "axis": axis})
            variable[:] = values
        file.createDimension("pattern", len(ids))
        names = [name or NO_PATTERN for name in ids]
        _describe_patterns(file, names, source)

        heaviest = grid.found.heaviest()
        _name_heaviest(file, grid.found, ids)
        _describe_water(file, grid.found.densities, source)
        _describe_margins(file, grid.found.densities)
        for name, (title, units, values_of) in _QUANTITIES.items():
            _field(file, name, title, units, ())[:] = masked_invalid(values_of(heaviest))
            layers = _field(file, f"pattern_{name}", f"{title} by pattern", units, ("pattern",))
            layers.coordinates = "time pattern_id pattern_name pattern_state"
            layers.setncatts({f"pattern_{band}": name for band, name in enumerate(names, 1)})
        for index, pattern_id in enumerate(ids):
            layer = grid.found.of_pattern(pattern_id)
            for name, (_, _, values_of) in _QUANTITIES.items():
                file[f"pattern_{name}"][index] = masked_invalid(values_of(layer))


def _name_heaviest(file: netCDF4.Dataset, found: Velocities, ids: list[str | None]) -> None:
    points, firsts = np.unique(found.point, return_index=True)
    indices = np.full(found.shape, np.nan)
    indices.flat[points] = [ids.index(name) for name in found.pattern[firsts]]
    title = "index of the heaviest pattern along the dimension pattern, from 0"
    _field(file, "heaviest_pattern", title, "1", ())[:] = masked_invalid(indices)


def _describe_water(file: netCDF4.Dataset, known: Densities, source: Source) -> None:
    """The grid's own time is the one that was asked for, or else the last that was watched. If
    nothing ever was, it is that of the export."""
    time = file.createVariable("time", "f8")
    time.setncatts({"standard_name": "time", "axis": "T"} | _TIME)
    newest_t = known.last_watched.max(initial=0, where=known.watched_s > 0)
    newest_t = newest_t or datetime.now(UTC).timestamp()
    time.assignValue(round(newest_t if source.at is None else source.at))
    density = _field(file, "density", "moving vessels per unit area", "km-2", ())
    density.comment = "Missing where the water was not watched, and 0 where it was seen to be empty"
    density[:] = masked_invalid(known.density)
    watched = _field(file, "watched_s", "time for which sensors have watched", "s", ())
    watched.comment = "0 is not watched"
    watched[:] = known.watched_s
    last = _field(file, "last_watched", "time when a sensor last watched", "", (), "f8")
    last.setncatts(_TIME)
    last[:] = masked_invalid(known.last_watched)


def _describe_margins(file: netCDF4.Dataset, known: Densities) -> None:
    file["density"].ancillary_variables = "density_low density_high margin_cause"
    for end, values in ("low", known.density_low), ("high", known.density_high):
        title = f"{end} end of the 95% margin of density"
        _field(file, f"density_{end}", title, "km-2", ())[:] = masked_invalid(values)
    add_causes(file, ())[:] = flags_of_causes(known)


def add_causes(file: netCDF4.Dataset, leading: tuple[str, ...]) -> netCDF4.Variable:
    cause = _field(file, "margin_cause", "what widens a wide margin most", "", leading, "i2")
    cause.delncattr("units")
    cause.flag_values = np.arange(len(REMEDIES) + 1, dtype="i2")
    cause.flag_meanings = " ".join([NARROW, *REMEDIES])
    cause.comment = "\n".join(f"{name}: {remedy}" for name, remedy in REMEDIES.items())
    return cause


def flags_of_causes(known: Densities) -> Any:
    return sum(flag * (known.margin_cause == name) for flag, name in enumerate(REMEDIES, 1))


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
        variable = file.createVariable(f"pattern_{fact}", "f8", ("pattern",), fill_value=_MISSING)
        variable.long_name = f"time when the pattern was {fact.replace('_', ' ')}"
        variable.setncatts(_TIME)
        times = [known.get(one, {}).get(fact, np.nan) for one in ids]
        variable[:] = masked_invalid(np.round(times))


def _field(
    file: netCDF4.Dataset,
    name: str,
    title: str,
    units: str,
    leading: tuple[str, ...],
    kind: Literal["f4", "f8", "i2"] = "f4",
) -> netCDF4.Variable:
    variable = file.createVariable(
        name,
        kind,
        (*leading, "lat", "lon"),
        compression="zlib",
        chunksizes=[1] * len(leading) + [len(file.dimensions[axis]) for axis in ("lat", "lon")],
        fill_value=_MISSING,
    )
    variable.setncatts(
        {"long_name": title, "units": units, "grid_mapping": "crs", "coordinates": "time"}
    )
    return variable
