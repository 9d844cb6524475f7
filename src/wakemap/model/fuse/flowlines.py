"""Evenly spaced flow lines for each pattern.

The posterior is sampled once, on a square lattice over the water that has traffic. A line starts
where vessels were measured, the busiest cell first, and follows the interpolated field. It ends
where it comes too near another line of its pattern. A field goes on where no vessel has, so a line
also ends where it leaves the footprints of the cells that are on its course, or runs onto an island
within one. A line is a mean course and no safe water, so each says how far off its vessels may be.
The lattice and the spacing grow with the map, which bounds both time and size.
"""

from __future__ import annotations

import math
from collections.abc import Iterator
from typing import TYPE_CHECKING, NamedTuple

import numpy as np
from numpy.typing import NDArray

from wakemap.area import Area, Floats
from wakemap.model.fuse.posterior.footprints import Land, Support, beyond_m
from wakemap.model.learn import moments

if TYPE_CHECKING:
    from wakemap.model import FleetMap

MAX_NODES = 10_000
"""Points at which the posterior is sampled, for all patterns together."""
MAX_VERTICES = 10_000
"""Vertices of all lines together."""

_NODES_AT_ONCE = 1000  # Bounds the posterior's scratch memory.
_CELLS_AT_ONCE = 1000
_FINEST_STEP_M = 50.0  # Under half of the smallest cell.
_MIN_SPACING_STEPS = 2  # Nearer lines would only repeat the same nodes.
_MIN_LINE_VERTICES = 4  # A shorter line is a speck on the map.
_MAX_REACH_STEPS = 5  # Bounds the nodes that one cell covers.
_BRIDGE_CELLS = 1.1
"""A line goes on this far from the centre of a cell with data, in cell sizes..."""
_END_DEVIATIONS, _END_CELLS = 1.7, 0.3
"""...and is cut back to its last point within so many standard deviations of one's rows. A cell of
few passes adds up to this share of its size."""
_SAILED, _ASKEW_COS = 6.0, 0.87
"""A cell bears a line out within this squared distance in its footprint, and 30 degrees."""
_CHANNEL = 1.2
"""A cell's channels may lie so many standard deviations to either side of an island in it."""
_ROUNDING_CELLS = 1 / 32
"""A cell's centroid and extent may be off by this share of its size."""
_FAINT = 0.1
"""A cell with less than this share of its pattern's median traffic is left out."""
_HALF_DIAGONAL = 0.71  # Every point has a node this near.

Nodes = NDArray[np.complex128]
"""Positions as x + iy, in lattice steps."""


class FlowLine(NamedTuple):
    lonlat: Floats  # (n, 2), the way the traffic runs
    speed_m_s: float
    margin_m: float  # Vessels passed within so far to one side of each vertex.


def flow_lines(fleet_map: FleetMap, area: Area) -> Iterator[list[FlowLine]]:
    """The lines of each pattern in turn."""
    supports = [_in_plane(fleet_map.posterior.support(k), area) for k in range(len(fleet_map.ids))]
    if not supports:
        return

    def ashore(xy: Floats) -> NDArray[np.bool_]:
        return fleet_map.ashore(*xy.T)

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
        near = np.isin(at, covers[index])
        sailed = _Sailed(supports[index], step_m, ashore)
        field = dict(zip(at[near].tolist(), velocity[near].tolist(), strict=True))
        tracer = _Tracer(field, sailed, spacing)
        # A tenth of the vertices is shared out equally, so that small patterns get a line too.
        share = 0.1 / len(covers) + 0.9 * len(covers[index]) / covered
        lines = tracer.lines(sailed.seeds(), int(MAX_VERTICES * share))
        yield [
            FlowLine(cut, tracer.mean_speed_m_s(line), sailed.margin_m(line))
            for line in lines
            for cut in _in_degrees(np.array(line) * step_m, area)
        ]


def _sample(fleet_map: FleetMap, x: Floats, y: Floats) -> Iterator[tuple[np.ndarray, ...]]:
    """The node, pattern and velocity of each of the fields' answers."""
    for first in range(0, len(x) or 1, _NODES_AT_ONCE):
        found = fleet_map.posterior.fields(np.column_stack([x, y])[first : first + _NODES_AT_ONCE])
        yield first + found.point, found.pattern, found.mean @ (1, 1j)


def _in_plane(cells: Support, area: Area) -> Support:
    """Without the faint cells, and with velocities along the lattice's axes."""
    north = area.true_north(cells.place.real, cells.place.imag)
    cells = cells._replace(velocity=cells.velocity * np.exp(1j * north))
    traffic = cells.passes / cells.size_m
    busy = traffic > (_FAINT * np.median(traffic) if len(traffic) else 0)
    return Support._make(column[busy] for column in cells)


def _lattice(supports: list[Support]) -> tuple[float, list[Nodes], Nodes]:
    """The finest step that needs at most MAX_NODES, each pattern's cover, and all the nodes.

    Steps come from a fixed ladder, so the lines stay put while a map grows a little.
    """
    place, _, size_m, *_ = (np.concatenate(column) for column in zip(*supports, strict=True))
    cell_m = max(_FINEST_STEP_M, float(np.median(size_m)) if len(place) else 0.0)
    cells = len(np.unique(np.round(place / cell_m)))
    wanted_m = cell_m * max(1 / _MAX_REACH_STEPS, math.sqrt(cells / MAX_NODES))
    rung = max(0, math.ceil(2 * math.log2(wanted_m / _FINEST_STEP_M)))
    while True:
        step_m = _FINEST_STEP_M * 2 ** (rung / 2)
        covers = [np.unique(_cover(support, step_m)[1]) for support in supports]
        nodes = np.unique(np.concatenate(covers))
        if len(nodes) <= MAX_NODES:
            return step_m, covers, nodes
        rung += math.ceil(math.log2(len(nodes) / MAX_NODES))


def _cover(cells: Support, step_m: float) -> tuple[moments.Ints, Nodes]:
    """Pairs of a cell and a node near it: at least one for each cell."""
    centre = cells.place[:, None] / step_m
    reach = np.clip(cells.size_m / step_m * _BRIDGE_CELLS, _HALF_DIAGONAL, _MAX_REACH_STEPS)
    disc, found = _disc(reach.max(initial=0) + _HALF_DIAGONAL), []
    for first in range(0, len(reach) or 1, _CELLS_AT_ONCE):
        some = slice(first, first + _CELLS_AT_ONCE)
        around = np.round(centre[some]) + disc
        near = np.abs(around - centre[some]) <= reach[some, None]
        found.append((first + near.nonzero()[0], around[near]))
    cell, nodes = map(np.concatenate, zip(*found, strict=True))
    return cell, nodes


class _Sailed:
    """Holds a pattern's lines against its cells."""

    def __init__(self, cells: Support, step_m: float, ashore: Land) -> None:
        cell, nodes = _cover(cells, step_m)
        order = nodes.argsort()
        self._cells, self._step_m = cells, step_m
        self._nodes, self._cell = nodes[order], cell[order]
        port = 1j * cells.velocity / (np.abs(cells.velocity) + 1e-9)
        across = port.real[:, None] * cells.root[:, 0] + port.imag[:, None] * cells.root[:, 1]
        self._port, self._across_m = port, np.hypot(*across.T)
        aside = _CHANNEL * port * self._across_m
        self._ashore, self._channels = ashore, cells.place + np.outer((1, -1), aside)
        self._wet = ~self._is_land(self._channels)

    def seeds(self) -> list[complex]:
        """Busiest first. Traffic counts only in doublings, so new data seldom changes the order.
        A cell whose middle is ashore has its seeds in the water on either side."""
        place, _, size_m, passes, *_ = self._cells
        scatter = (place.real // size_m * 0.7548776662 + place.imag // size_m * 0.5698402910) % 1
        order = np.lexsort((scatter, -np.floor(np.log2(passes / size_m))))
        beside = self._is_land(place) & self._wet
        seeds, used = np.vstack([place, self._channels]), np.vstack([~beside.any(axis=0), beside])
        return (seeds.T[order][used.T[order]] / self._step_m).tolist()

    def _is_land(self, places: NDArray[np.complex128]) -> NDArray[np.bool_]:
        return self._ashore(np.c_[places.real.ravel(), places.imag.ravel()]).reshape(places.shape)

    def around(self, line: list[complex], seed: int) -> list[complex]:
        """The stretch around one vertex that cells bear out, from near one to near another."""
        at, cells = np.array(line), self._cells
        vertex, cell = self._pairs(at)
        off, (xx, xy, yy) = at[vertex] * self._step_m - cells.place[cell], cells.form[cell].T
        turn = np.gradient(at)[vertex] * cells.velocity[cell].conj()
        borne = xx * off.real**2 + 2 * xy * off.real * off.imag + yy * off.imag**2 < _SAILED
        borne &= turn.real > _ASKEW_COS * np.abs(turn)
        # A cell with no water on either side is on a river that the coastline lacks.
        borne &= ~(self._is_land(at * self._step_m)[vertex] & self._wet[:, cell].any(axis=0))
        gaps = np.cumsum(np.bincount(vertex[borne], minlength=len(at)) == 0)
        margin_m = _END_CELLS * cells.size_m[cell] / (1 + cells.passes[cell])
        near = beyond_m(off.real, off.imag, cells.root[cell], _END_DEVIATIONS) <= margin_m
        ends = vertex[borne & near & (gaps[vertex] == gaps[seed])]
        return line[ends[0] : ends[-1] + 1] if len(ends) else []

    def margin_m(self, line: list[complex]) -> float:
        """How far the nearest traffic may lie from a line that `around` has borne out.

        A cell does not say which water within it was sailed. But its rows cannot all lie farther
        to the side of a vertex than the root of their mean square distance.
        """
        at, cells = np.array(line), self._cells
        vertex, cell = self._pairs(at)
        off = (at[vertex] * self._step_m - cells.place[cell]) * self._port[cell].conj()
        across = self._across_m[cell] ** 2
        half_m = np.sqrt(3 * ((cells.root[cell] ** 2).sum(axis=(1, 2)) - across).clip(0))
        far_m = np.sqrt(off.real**2 + across + (abs(off.imag) - half_m).clip(0) ** 2)
        far_m += _ROUNDING_CELLS * cells.size_m[cell]
        return float(np.minimum.reduceat(far_m, moments.starts(vertex)).max())

    def _pairs(self, at: Nodes) -> tuple[moments.Ints, moments.Ints]:
        """Each vertex in turn, with each cell that covers it."""
        first, end = (self._nodes.searchsorted(np.round(at), s) for s in ("left", "right"))
        return np.arange(len(at)).repeat(end - first), self._cell[moments.runs(first, end - first)]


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

    def __init__(self, velocities: dict[complex, complex], sailed: _Sailed, spacing: int) -> None:
        self._velocities = velocities
        self._sailed = sailed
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
            line, least = [*reversed(behind), seed, *ahead], _MIN_LINE_VERTICES if lines else 2
            line = self._sailed.around(line, len(behind)) if len(line) >= least else []
            if len(line) < least:
                spare -= 1 + len(behind) + len(ahead)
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
            if not middle:
                break
            at += sign * middle / abs(middle)
            node = _node(at)
            velocity = self._velocity(at)
            closes_loop = abs(step - visited.setdefault(node, step)) > 2
            if not velocity or closes_loop or node in self._no_entry:
                break
            path.append(at)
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
