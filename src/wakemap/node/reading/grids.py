"""What `/v1/density` and the CSV grid say of each cell's water."""

from typing import Any

import numpy as np

from wakemap import gis
from wakemap.area import Area, Floats
from wakemap.model import FleetMap
from wakemap.node import inputs
from wakemap.node.reading import answers
from wakemap.questions.grid import Shares


def centres(area: Area, lon: Floats, lat: Floats) -> tuple[Floats, Floats]:
    x, y = area.to_xy(*np.meshgrid(gis.unwrap(lon, 0), lat))
    return inputs.moved_in(x.ravel(), y.ravel(), area)


def water(fleet_map: FleetMap, found: Shares, centre: Floats, some: slice) -> dict[str, list[Any]]:
    """A cell was watched as its centre was. If that never was, it is asked where its vessels are:
    a small sensor's water may lie between the centres."""
    probe, place = centre[:, some].copy(), found.place[:, some]
    moves = (fleet_map.watched(*probe)[0] == 0) & np.isfinite(place[0])
    probe[:, moves] = place[:, moves]
    x, y = probe
    density = np.where(fleet_map.watched(x, y)[0] > 0, found.density[some], 0)
    return {"densities": answers.densities(density)} | answers.water(fleet_map, x, y, density)
