"""Evenly spaced flow lines for each pattern.

The posterior is sampled once, on a square lattice over the water that has traffic. A line starts
where vessels were measured, the busiest cell first, and follows the interpolated field. It may
cross a gap in the data, but ends on data, or where it comes too near another line of its pattern.
The lattice and the spacing grow with the map, which bounds both time and size.
"""

from __future__ import annotations

import math
from collections.abc import Iterator
from typing import TYPE_CHECKING, NamedTuple

import numpy as np
from numpy.typing import NDArray

from wakemap.area import Area, Floats

if TYPE_CHECKING:
    from wakemap.model import FleetMap

MAX_NODES = 10_000
"""Points at which the posterior is sampled, for all patterns together."""
MAX_VERTICES = 10_000
"""Vertices of all lines together."""

_NODES_AT_ONCE = 1000  # Bounds the posterior's scratch memory.
_FINEST_STEP_M = 50.0  # Under half of the smallest cell.
_MIN_SPACING_STEPS = 2  # Nearer lines would only repeat the same nodes.
_MIN_LINE_VERTICES = 4  # A shorter line is a speck on the map.
_MAX_REACH_STEPS = 5  # Bounds the nodes that one cell covers.
_BRIDGE_CELLS = 1.1
"""A line goes on this far from the centre of a cell with data, in cell sizes..."""
_END_CELLS = 0.4
"""...and is cut back to its last point that lies this near to one."""
_FAINT = 0.1
"""A cell with less than this share of its pattern's median traffic is left out."""
_SHARPEST_TURN_COS = 0.5  # 60 degrees in half a step is a seam in the field, and no bend.
_HALF_DIAGONAL = 0.71  # Every point has a node this near.
_KEY_ROW = 2.0**26  # Two coordinates fit a float exactly.

Nodes = NDArray[np.complex128]
"""Positions as x + iy, in lattice steps."""
_Support = tuple[Floats, Floats, Floats, Floats]


class FlowLine(NamedTuple):
    lonlat: Floats  # (n, 2), the way the traffic runs
    speed_m_s: float


def flow_lines(fleet_map: FleetMap, area: Area) -> Iterator[list[FlowLine]]:
    """The lines of each pattern in turn."""
    supports = [_without_faint(*fleet_map.posterior.support(k)) for k in range(len(fleet_map.ids))]
    if not supports:
        return
    step_m, covers, nodes = _lattice(supports)
    x, y = nodes.real * step_m, nodes.imag * step_m
    sampled, patterns, velocities = map(np.concatenate, zip(*_sample(fleet_map, x, y), strict=True))
    # Velocities point true east and north, and the lattice does so only at the area's centre.
    velocities *= np.exp(1j * area.true_north(x, y))[sampled]
    covered = max(1, sum(map(len, covers)))
    spacing = max(_MIN_SPACING_STEPS, math.ceil(1.5 * covered / MAX_VERTICES))

    for index in range(len(supports)):
        own = np.flatnonzero(patterns == index)
        at, velocity = nodes[sampled[own]], velocities[own]
        near = np.isin(_keys(at), _keys(covers[index]))
        tracer = _Tracer(
            dict(zip(at[near].tolist(), velocity[near].tolist(), strict=True)),
            set(_cover(supports[index], step_m, _END_CELLS).tolist()),
            spacing,
        )
        # A tenth of the vertices is shared out equally, so that small patterns get a line too.
        share = 0.1 / len(covers) + 0.9 * len(covers[index]) / covered
        lines = tracer.lines(_seeds(supports[index], step_m), int(MAX_VERTICES * share))
        yield [
            FlowLine(cut, tracer.mean_speed_m_s(line))
            for line in lines
            for cut in _in_degrees(np.array(line) * step_m, area)
        ]


def _sample(fleet_map: FleetMap, x: Floats, y: Floats) -> Iterator[tuple[np.ndarray, ...]]:
    """The node, pattern and velocity of each of the fields' answers."""
    for first in range(0, len(x) or 1, _NODES_AT_ONCE):
        found = fleet_map.posterior.fields(np.column_stack([x, y])[first : first + _NODES_AT_ONCE])
        yield first + found.point, found.pattern, found.mean @ (1, 1j)


def _without_faint(x: Floats, y: Floats, size_m: Floats, weight: Floats) -> _Support:
    """The weight becomes the traffic: vessels for each metre of the cell's width."""
    traffic = weight / size_m
    busy = traffic > (_FAINT * np.median(traffic) if len(x) else 0)
    return x[busy], y[busy], size_m[busy], traffic[busy]


def _lattice(supports: list[_Support]) -> tuple[float, list[Nodes], Nodes]:
    """The finest step that needs at most MAX_NODES, each pattern's cover, and all the nodes.

    Steps come from a fixed ladder, so the lines stay put while a map grows a little.
    """
    x, y, size_m, _ = (np.concatenate(column) for column in zip(*supports, strict=True))
    cell_m = max(_FINEST_STEP_M, float(np.median(size_m)) if len(x) else 0.0)
    cells = len(_distinct(np.round((x + 1j * y) / cell_m)))
    wanted_m = cell_m * max(1 / _MAX_REACH_STEPS, math.sqrt(cells / MAX_NODES))
    rung = max(0, math.ceil(2 * math.log2(wanted_m / _FINEST_STEP_M)))
    while True:
        step_m = _FINEST_STEP_M * 2 ** (rung / 2)
        covers = [_cover(support, step_m, _BRIDGE_CELLS) for support in supports]
        nodes = _distinct(np.concatenate(covers))
        if len(nodes) <= MAX_NODES:
            return step_m, covers, nodes
        rung += math.ceil(math.log2(len(nodes) / MAX_NODES))


def _keys(nodes: Nodes) -> Floats:
    """Real numbers sort much faster than complex ones."""
    return nodes.real * _KEY_ROW + nodes.imag


def _distinct(nodes: Nodes) -> Nodes:
    keys = np.unique(_keys(nodes))
    east = np.round(keys / _KEY_ROW)
    return east + 1j * (keys - east * _KEY_ROW)


def _cover(support: _Support, step_m: float, reach_cells: float) -> Nodes:
    """The nodes near a pattern's cells of data: at least one for each."""
    x, y, size_m, _ = support
    centre = (x + 1j * y) / step_m
    reach = np.clip(size_m / step_m * reach_cells, _HALF_DIAGONAL, _MAX_REACH_STEPS)
    around = np.round(centre)[:, None] + _disc(reach.max(initial=0) + _HALF_DIAGONAL)
    return _distinct(around[np.abs(around - centre[:, None]) <= reach[:, None]])


def _seeds(support: _Support, step_m: float) -> list[complex]:
    """Busiest first. Traffic counts only in doublings, so new data seldom changes the order."""
    x, y, size_m, traffic = support
    scatter = (x // size_m * 0.7548776662 + y // size_m * 0.5698402910) % 1
    order = np.lexsort((scatter, -np.floor(np.log2(traffic))))
    return ((x + 1j * y)[order] / step_m).tolist()


def _in_degrees(line_m: Nodes, area: Area) -> list[Floats]:
    """The line's longitudes and latitudes, cut wherever it crosses 180 degrees (RFC 7946)."""
    line = np.column_stack(area.to_lonlat(line_m.real, line_m.imag))
    lines = np.split(line, np.flatnonzero(np.abs(np.diff(line[:, 0])) > 180) + 1)
    for at in range(1, len(lines)):
        (lon0, lat0), (lon1, lat1) = lines[at - 1][-1], lines[at][0]
        lat = np.interp(0, [abs(lon0) - 180, 180 - abs(lon1)], [lat0, lat1])
        lines[at - 1] = np.vstack([lines[at - 1], (math.copysign(180, lon0), lat)])
        lines[at] = np.vstack([(math.copysign(180, lon1), lat), lines[at]])
    return lines


class _Tracer:
    """Draws one pattern's lines through its velocities, given by node as vx + i vy."""

    def __init__(
        self, velocities: dict[complex, complex], ends: set[complex], spacing: int
    ) -> None:
        self._velocities = velocities
        self._ends = ends
        self._no_seed: set[complex] = set()
        self._no_entry: set[complex] = set()
        self._stride = max(1, spacing // 2)
        self._seed_disc = _disc(spacing - 0.5)
        self._entry_disc = _disc(spacing * 0.4)

    def lines(self, seeds: list[complex], max_vertices: int) -> list[list[complex]]:
        """Lines of at most `max_vertices` in all. Failed attempts have a like allowance."""
        lines: list[list[complex]] = []
        room = spare = max_vertices
        for seed in seeds:
            if min(room, spare) < _MIN_LINE_VERTICES:
                break
            if _node(seed) in self._no_seed:
                continue
            visited = {_node(seed): 0}
            ahead = self._follow(seed, 1, room - 1, visited)
            behind = self._follow(seed, -1, room - 1 - len(ahead), visited)
            line = [*reversed(behind), seed, *ahead]
            if len(line) < (_MIN_LINE_VERTICES if lines else 2):
                spare -= len(line)
                continue
            lines.append(line)
            room -= len(line)
            stamps = np.round(line[:: self._stride])[:, None]
            self._no_seed.update((stamps + self._seed_disc).ravel().tolist())
            self._no_entry.update((stamps + self._entry_disc).ravel().tolist())
        return lines

    def mean_speed_m_s(self, line: list[complex]) -> float:
        samples = line[:: _MIN_LINE_VERTICES - 1]
        return sum(abs(self._velocity(at)) for at in samples) / len(samples)

    def _follow(
        self, at: complex, sign: int, max_steps: int, visited: dict[complex, int]
    ) -> list[complex]:
        """Midpoint steps of length one, downstream or upstream, until the line must end."""
        path: list[complex] = []
        velocity = self._velocity(at)
        for step in range(sign, sign * (max_steps + 1), sign):
            middle = velocity and self._velocity(at + sign * velocity / abs(velocity) / 2)
            turn = middle * velocity.conjugate()
            if turn.real <= _SHARPEST_TURN_COS * abs(turn):
                break
            at += sign * middle / abs(middle)
            node = _node(at)
            velocity = self._velocity(at)
            closes_loop = abs(step - visited.setdefault(node, step)) > 2
            if not velocity or closes_loop or node in self._no_entry:
                break
            path.append(at)
        while path and _node(path[-1]) not in self._ends:
            path.pop()
        return path

    def _velocity(self, at: complex) -> complex:
        """Bilinear over the corners that have data; zero where they weigh too little."""
        corner = complex(math.floor(at.real), math.floor(at.imag))
        east, north = at.real - corner.real, at.imag - corner.imag
        total, weights = 0j, 0.0
        for offset, weight in (
            (0, (1 - east) * (1 - north)),
            (1, east * (1 - north)),
            (1j, (1 - east) * north),
            (1 + 1j, east * north),
        ):
            velocity = self._velocities.get(corner + offset)
            if velocity is not None:
                total += weight * velocity
                weights += weight
        return total / weights if weights > 0.35 else 0j


def _node(at: complex) -> complex:
    return complex(round(at.real), round(at.imag))


def _disc(radius: float) -> Nodes:
    """The offsets to all nodes within `radius`."""
    span = np.arange(-int(radius), int(radius) + 1)
    square = (span[:, None] + 1j * span).ravel()
    return square[np.abs(square) <= radius]
