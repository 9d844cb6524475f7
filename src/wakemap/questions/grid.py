"""The mean density in each cell of a grid that is regular in degrees.

It counts the same sample of vessels as a zone does, so a grid's cells add up to the zone's answer
at any step. Each vessel is spread over a small box, less a cell's own width, or a fine grid would
show the sample's grain.
"""

from collections.abc import Collection, Iterator
from itertools import product
from typing import NamedTuple

import numpy as np

from wakemap import gis
from wakemap.area import Area, Floats
from wakemap.model import FleetMap
from wakemap.questions.sample import InView, reach, samples
from wakemap.tracks import Ints

_OVERLAPPING = 256
"""With so many draws or fewer, a box is as wide as the spread of its cell. More make it smaller."""
_LEAST_BOX_M = 30.0
"""A lone row has no spread."""


class Shares(NamedTuple):
    """For each cell, by rows from the south."""

    density: Floats
    """Vessels a square kilometre."""
    place: Floats
    """(2, cells): the x and y of a vessel in the thick of its traffic, or NaN."""


def shares(
    fleet_map: FleetMap,
    area: Area,
    box: gis.Box,
    columns: int,
    rows: int,
    only: Collection[str] = (),
) -> Shares:
    """Of all traffic, or `only` of the patterns with these ids. The sample depends on the box, so
    a large grid is counted in the same tiles in which a client would ask for it."""
    west, south, east, north = box

    def tile(across: tuple[float, float, int], up: tuple[float, float, int]) -> Floats:
        edges = across[0], up[0], across[1], up[1]
        own = _in_tile(fleet_map, area, edges, across[2], up[2], only)
        return np.vstack(own).reshape(3, up[2], across[2])

    meridians, parallels = gis.tiles(west, east, columns), gis.tiles(south, north, rows)
    found = np.block([[tile(across, up) for across in meridians] for up in parallels])
    return Shares(found[0].ravel(), found[1:].reshape(2, -1))


def _in_tile(
    fleet_map: FleetMap, area: Area, box: gis.Box, columns: int, rows: int, only: Collection[str]
) -> Shares:
    cells, shape = fleet_map.cells, np.array([columns, rows])
    middle, by_metre = _on_grid(area, box, shape, *cells.mean[:, :2].T)
    scale = np.linalg.norm(by_metre, axis=2)
    far = (1.2 * reach(cells, 0)[:, None] + _LEAST_BOX_M) * scale
    is_near = ((middle + far >= 0) & (middle - far <= shape)).all(axis=1)
    if only:
        is_near &= np.array([key in only for key in [*fleet_map.ids, None]])[cells.pattern]
    near = np.flatnonzero(is_near & (cells.vessels > 0))
    each = 1e6 * cells.vessels * abs(np.linalg.det(by_metre))
    # Water that was not watched at the map's hour is blanked later, but only by whole grid cells.
    (view := InView(fleet_map)).add_whole(near[far[near].max(axis=1) < 1])
    each *= view.shares()
    root = cells.root[:, :2]
    spread_m = abs(np.linalg.det(root @ root.swapaxes(1, 2))) ** 0.25

    steps, best = np.zeros((rows + 2) * (columns + 2)), np.zeros(rows * columns)
    thick = np.full((2, rows * columns), np.nan)
    for at, place, _, own in samples(fleet_map, cells, near, 4 * len(near)):
        draws = place.shape[2]
        offset = place - cells.mean[at, :2].T[..., None]
        on_grid = middle[at].T[..., None] + np.einsum("nij,jnk->ink", by_metre[at], offset)
        side_m = spread_m[at] * min(_OVERLAPPING / draws, 1) ** 0.5
        sides = (side_m.clip(_LEAST_BOX_M) * scale[at].T - 1).clip(1e-3)[..., None]
        weight = own * each[at, None] / draws
        for (column, across), (row, up) in product(*map(_edges, on_grid, sides, shape)):
            index = (row * (columns + 2) + column).ravel()
            steps += np.bincount(index, (weight * across * up).ravel(), len(steps))
        inside = ((on_grid >= 0) & (on_grid < shape[:, None, None])).all(axis=0)
        index = (1, columns) @ on_grid[:, inside].astype(int)
        merit = (weight / (np.hypot(*offset) + _LEAST_BOX_M))[inside]
        np.maximum.at(best, index, merit)
        leads = (merit == best[index]) & (merit > 0)
        thick[:, index[leads]] = place[:, inside][:, leads]
    density = steps.reshape(rows + 2, -1).cumsum(axis=0).cumsum(axis=1)[:rows, :columns]
    return Shares(density.ravel().clip(0), thick)


def _on_grid(area: Area, box: gis.Box, shape: Ints, x: Floats, y: Floats) -> tuple[Floats, Floats]:
    """(n, 2) the places of some points in grid cells, and (n, 2, 2) their change with x and y."""
    west, south, east, north = box
    to_cells = shape / (east - west, north - south)
    lon, lat = area.to_lonlat(np.array([x, x + 1, x]), np.array([y, y, y + 1]))
    lon = gis.unwrap(lon, gis.unwrap(lon[0], (west + east) / 2))
    found = (np.stack([lon, lat], axis=-1) - (west, south)) * to_cells
    return found[0].copy(), (found[1:] - found[0]).transpose(1, 2, 0)


def _edges(middle: Floats, side: Floats, cells: int) -> Iterator[tuple[Ints, Floats]]:
    """Steps along one axis, whose running sum is the share of each box that lies in each cell."""
    for sign in 1, -1:
        beyond, cell = np.modf((middle - sign * side / 2).clip(0, cells))
        yield cell.astype(int), sign * (1 - beyond) / side
        yield cell.astype(int) + 1, sign * beyond / side
