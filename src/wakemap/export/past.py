"""The density of past days as a file: one layer for all of them, or one for each period.

Every format says how many rows a layer may lack.
"""

import csv
from collections.abc import Iterator
from datetime import UTC, date, datetime
from pathlib import Path
from typing import Any, NamedTuple

import msgspec
import numpy as np

from wakemap import gis
from wakemap.area import Area
from wakemap.client import By, Densities, Operator
from wakemap.errors import WakemapError
from wakemap.export.source import coastline_of
from wakemap.past_replies import Missing
from wakemap.velocities import MAX_CELLS_ACROSS

_MOST_PICTURES = 36
_FIELDS = "density", "density_low", "density_high", "watched_s"


class Layer(NamedTuple):
    first: str
    last: str
    water: Densities
    missing: list[Missing]

    @property
    def missing_rows(self) -> int:
        """At most. It is 0 only if nothing is missing."""
        return sum(max(its["rows"], 1) for its in self.missing)


class PastDensity:
    def __init__(
        self, operator: Operator, first: str, last: str, by: By, whole: bool, step_m: float | None
    ) -> None:
        self._operator, self._whole = operator, whole
        self.area = area = msgspec.convert(operator.read("/v1/area")["area"], Area)
        self.lon, self.lat = gis.axes(area, step_m)
        if max(len(self.lon), len(self.lat)) > MAX_CELLS_ACROSS:
            least_m = np.ceil(max(area.width_m, area.height_m) / MAX_CELLS_ACROSS)
            if step_m:
                raise WakemapError(f"the past is not that fine; give --step-m {least_m:g} or more")
            self.lon, self.lat = gis.axes(area, least_m)
        self.reply = operator.past_density(first, last, by, whole=whole, columns=1, rows=1)
        if not self.reply["hours"]:
            raise WakemapError(f"there is nothing to export: {self.reply['note']}")
        self.periods = [(p["from"], p["to"]) for p in self.reply.get("periods") or [self.reply]]
        self.box = gis.around(self.lon, self.lat)
        self.causes: list[str | None] = []
        """Of the margins of traffic, in the layers that were read."""

    def layers(self) -> Iterator[Layer]:
        cells = dict(zip(("west", "south", "east", "north"), self.box, strict=True))
        cells |= {"columns": len(self.lon), "rows": len(self.lat)}
        for first, last in self.periods:
            reply = self._operator.past_density(first, last, None, whole=self._whole, **cells)
            water = Densities.of((len(self.lat), len(self.lon)), [reply])
            self.causes += water.margin_cause[water.density > 0].tolist()
            yield Layer(first, last, water, reply["missing"])

    def cells(self) -> Iterator[dict[str, Any]]:
        """Of every layer, those that were watched."""
        lon, lat = gis.unwrap(self.lon, 0).round(6).tolist(), self.lat.round(6).tolist()
        for layer in self.layers():
            own = {"from": layer.first, "to": layer.last, "missing_rows": layer.missing_rows}
            for row, column in np.argwhere(layer.water.watched_s > 0).tolist():
                figures = {name: getattr(layer.water, name).item(row, column) for name in _FIELDS}
                cause = {"margin_cause": layer.water.margin_cause[row, column] or gis.NARROW}
                yield {"lon": lon[column], "lat": lat[row], **figures, **own, **cause}

    def write_csv(self, path: Path) -> None:
        with open(path, "w", newline="") as file:
            names = "lon", "lat", "from", "to", *_FIELDS, "missing_rows", "margin_cause"
            table = csv.DictWriter(file, names)
            table.writeheader()
            table.writerows(self.cells())

    def write_geojson(self, path: Path) -> None:
        half = np.array([self.lon[1] - self.lon[0], self.lat[1] - self.lat[0]]) / 2
        ring = half * [(-1, -1), (1, -1), (1, 1), (-1, 1), (-1, -1)]
        with open(path, "wb") as file:
            file.write(b'{"type":"FeatureCollection","features":[')
            for number, cell in enumerate(self.cells()):
                corners = np.add(ring, (cell.pop("lon"), cell.pop("lat"))).round(6).tolist()
                geometry = {"type": "Polygon", "coordinates": [corners]}
                feature = {"type": "Feature", "geometry": geometry, "properties": cell}
                file.write(b"," * bool(number) + msgspec.json.encode(feature))
            file.write(b"]}\n")

    def write_netcdf(self, path: Path) -> None:
        import netCDF4  # An extra.
        import pyproj

        from wakemap.export.netcdf import add_causes, flags_of_causes

        with netCDF4.Dataset(path, "w") as file:
            title, zone = "Density of vessels under way", self.reply["time_zone"]
            made = f"{datetime.now(UTC):%Y-%m-%dT%H:%M:%SZ} wakemap"
            file.setncatts({"Conventions": "CF-1.8", "title": title, "history": made})
            file.time_zone = zone
            days = [date.fromisoformat(first) - date(1970, 1, 1) for first, _ in self.periods]
            for name, values, standard_name, units in (
                ("time", [its.days for its in days], "time", "days since 1970-01-01"),
                ("lat", self.lat, "latitude", "degrees_north"),
                ("lon", self.lon + 360 * (self.lon[0] < -180), "longitude", "degrees_east"),
            ):
                file.createDimension(name, len(values))
                (axis := file.createVariable(name, "f8", (name,)))[:] = values
                axis.setncatts({"standard_name": standard_name, "units": units})
            file.createVariable("crs", "i4").setncatts(pyproj.CRS(4326).to_cf())
            file.createVariable("missing_rows", "f8", ("time",)).long_name = "rows lacking, at most"
            for name in _FIELDS:
                grid = file.createVariable(
                    name, "f4", (*file.dimensions,), "zlib", fill_value=-9999
                )
                grid.units = "s" if name == "watched_s" else "km-2"
                grid.long_name, grid.grid_mapping = name.replace("_", " "), "crs"
            causes = add_causes(file, ("time",))
            for number, layer in enumerate(self.layers()):
                causes[number] = flags_of_causes(layer.water)
                file["missing_rows"][number] = layer.missing_rows
                for name in _FIELDS:
                    file[name][number] = np.ma.masked_invalid(getattr(layer.water, name))

    def write_png(self, path: Path) -> None:
        from matplotlib import colormaps  # An extra.
        from matplotlib.colors import PowerNorm
        from matplotlib.figure import Figure

        from wakemap.export.png import draw_land

        if (count := len(self.periods)) > _MOST_PICTURES:
            raise WakemapError(f"a picture holds {_MOST_PICTURES} periods, not {count}; widen --by")
        layers, across = [*self.layers()], int(np.ceil(count**0.5))
        figure = Figure(figsize=(11.5, 10), layout="compressed")
        coastline = coastline_of(self._operator)
        busiest = np.nanmax([layer.water.density for layer in layers], initial=1e-6)
        style: dict[str, Any] = {"norm": PowerNorm(0.5, 0, busiest), "shading": "nearest"}
        style["cmap"] = colormaps["YlGnBu"].with_extremes(bad="#d5dade")
        for number, layer in enumerate(layers, 1):
            axes = figure.add_subplot(-(-count // across), across, number)
            drawn = axes.pcolormesh(self.lon, self.lat, layer.water.density, **style)
            draw_land(axes, coastline, self.area, self.box)
            title = layer.first + f" to {layer.last}" * (layer.last != layer.first)
            axes.set(xlim=self.box[::2], ylim=self.box[1::2])
            axes.set(title=title + " (incomplete)" * bool(layer.missing))
            axes.set_aspect(1 / np.cos(np.radians(self.area.lat)))
            axes.label_outer()
        figure.colorbar(
            drawn, ax=figure.axes, label="Vessels under way in a km². Grey: not watched"
        )
        figure.savefig(path, format="png", dpi=150, bbox_inches="tight")
