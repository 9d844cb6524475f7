"""The velocity grid as CSV: one row for each candidate at each point that has traffic."""

import csv
from pathlib import Path

import numpy as np

from wakemap.export.source import Source, unwrap

_DIGITS = {"weight": 5, "vx": 4, "vy": 4, "speed_kn": 2, "course_deg": 1, "density": 5}


def write(source: Source, path: Path) -> None:
    grid = source.grid()
    found = grid.found
    row, column = np.unravel_index(found.point, found.shape)
    lon, lat = unwrap(grid.lon, 0)[column], grid.lat[row]
    x, y = source.area.to_xy(lon, lat)
    columns = {"lon": lon.round(6), "lat": lat.round(6), "x": x.round(1), "y": y.round(1)}
    for name, values in found.columns().items():
        if name not in ("point", "parts"):
            columns[name] = values if name == "pattern" else values.round(_DIGITS.get(name, 7))
    columns["course_deg"] %= 360
    with path.open("w", newline="", encoding="utf-8") as file:
        table = csv.writer(file)
        table.writerow(columns)
        table.writerows(zip(*(values.tolist() for values in columns.values()), strict=True))
