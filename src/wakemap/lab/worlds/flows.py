"""The hidden truth: each pattern's mean velocity and traffic density, anywhere.

A flow is two scalar fields. Vessels follow the level curves of `across`, at `speed`. A density of

    profile(across) * |grad across| / speed

makes the flux free of divergence, so it stays the same however long the vessels sail. Any shape
of lane or field is only another `across`.
"""

from collections.abc import Sequence
from dataclasses import dataclass, field

import numpy as np
from numpy.typing import NDArray

from wakemap.area import Area, Floats

Ints = NDArray[np.int64]

EDGE = 2.5
"""No traffic starts where |across| exceeds this."""
_NODES = 256
_LEAP = 100
"""No flow's `across` changes by so much within a cell."""
_VELOCITY, _ACROSS, _CROWDING, _ENDS = slice(0, 2), 2, 3, 4


class Raster:
    """Square cells over the area and a small margin. `x` and `y` are the nodes, (ny, nx)."""

    def __init__(self, area: Area) -> None:
        self.area = area
        self.size_m = float(np.sqrt(area.width_m * area.height_m))
        self.cell_m = self.size_m / _NODES
        self.origin_m = -2 * self.cell_m
        self.x, self.y = np.meshgrid(
            *(
                self.origin_m + self.cell_m * np.arange(int(side_m / self.cell_m) + 6)
                for side_m in (area.width_m, area.height_m)
            )
        )


@dataclass(frozen=True)
class Flow:
    """One pattern, on the nodes of a raster. `across` grows to the vessels' left."""

    across: Floats
    speed_m_s: Floats
    ends_m: Floats | float = 1.0
    """Negative beyond a route's two ends."""
    start: Floats = field(default_factory=lambda: np.empty((0, 2)))
    """Evenly spaced points on the line where a route begins, from right to left."""
    profile: float = 2.0
    """Density falls as exp(-|across| ** profile / 2): 2 is a bell, 6 is nearly flat."""
    share: float = 1.0
    spread: float = 0.07
    """The standard deviation of vessels' own speeds, as a fraction of the mean."""
    born_s: float = 0.0
    gradual: bool = False
    """Whether vessels sail in from the entry at birth, or appear all along the flow at once."""


class Flows:
    """All of a world's flows in one table, so that one lookup serves vessels of every pattern."""

    def __init__(self, raster: Raster, flows: Sequence[Flow], rng: np.random.Generator) -> None:
        self.raster = raster
        self._table = np.concatenate([self._tabulate(flow) for flow in flows])
        self._profile = np.array([flow.profile for flow in flows])
        self.spread = np.array([flow.spread for flow in flows])
        self.born_s = np.array([flow.born_s for flow in flows])
        self.gradual = np.array([flow.gradual for flow in flows])
        self.share = np.array([flow.share for flow in flows]) / sum(f.share for f in flows)
        self._mass = np.ones(len(flows))
        self._mass = np.array([self._scatter(k, 20_000, rng)[1].sum() for k in range(len(flows))])
        entries = [self._entries(k, flow.start, rng) for k, flow in enumerate(flows)]
        self.entries = np.stack([points for points, _ in entries])
        """(patterns, n, 2): places where vessels enter, each as likely as the next."""
        self.transit_s = np.array([1 / flux for _, flux in entries])

    def __len__(self) -> int:
        return len(self.share)

    def velocity(self, pattern: Ints | int, xy: Floats) -> Floats:
        """The mean velocity, (n, 2). It has a meaning only where the density is positive."""
        return self._lookup(pattern, xy)[:, _VELOCITY]

    def density(self, pattern: Ints | int, xy: Floats) -> Floats:
        """Where a pattern's vessels are once it is full, per square metre; it integrates to 1."""
        values = self._lookup(pattern, xy)
        across = np.abs(values[:, _ACROSS])
        shape = np.exp(-0.5 * np.minimum(across, EDGE) ** self._profile[pattern])
        # Beside a lane `across` leaps to its far value, through zero. No vessel sails there.
        slope = values[:, _CROWDING] * np.hypot(*values[:, _VELOCITY].T)
        inside = (across < EDGE) & (slope * self.raster.cell_m < _LEAP) & self._within(values, xy)
        return inside * shape * values[:, _CROWDING] / self._mass[pattern]

    def steady_shares(self, pattern: int, xy: Floats) -> Floats:
        """The share of a pattern's vessels at each of some points that cover the area evenly."""
        density = self.density(pattern, xy)
        return density / density.sum()

    def steer(self, pattern: Ints, xy: Floats) -> tuple[Floats, NDArray[np.bool_]]:
        """The mean velocity, and whether a vessel there is still on its voyage."""
        values = self._lookup(pattern, xy)
        on_course = np.abs(values[:, _ACROSS]) < 1.2 * EDGE
        return values[:, _VELOCITY], on_course & self._within(values, xy)

    def sample(self, pattern: int, count: int, rng: np.random.Generator) -> Floats:
        xy, mass = self._scatter(pattern, 20 * count + 2000, rng)
        return xy[rng.choice(len(xy), count, replace=False, p=mass / mass.sum())]

    def _tabulate(self, flow: Flow) -> NDArray[np.float32]:
        d_dy, d_dx = np.gradient(flow.across, self.raster.cell_m)
        slope = np.maximum(np.hypot(d_dx, d_dy), 1e-15)
        scale = flow.speed_m_s / slope
        channels = np.broadcast_arrays(
            d_dy * scale, -d_dx * scale, flow.across, 1 / scale, flow.ends_m
        )
        return np.stack(channels, axis=-1).reshape(-1, len(channels)).astype(np.float32)

    def _lookup(self, pattern: Ints | int, xy: Floats) -> Floats:
        """Bilinear interpolation of every channel."""
        ny, nx = self.raster.x.shape
        at = ((xy - self.raster.origin_m) / self.raster.cell_m).clip(0, (nx - 1.001, ny - 1.001))
        node = at.astype(np.int64)
        fx, fy = (at - node).astype(np.float32).T[:, :, None]
        first = (pattern * ny + node[:, 1]) * nx + node[:, 0]
        a, b, c, d = (self._table.take(first + step, axis=0) for step in (0, 1, nx, nx + 1))
        south = a + (b - a) * fx
        return (south + (c + (d - c) * fx - south) * fy).astype(float)

    def _within(self, values: Floats, xy: Floats) -> NDArray[np.bool_]:
        area, (x, y) = self.raster.area, xy.T
        in_area = (x >= 0) & (x <= area.width_m) & (y >= 0) & (y <= area.height_m)
        return in_area & (values[:, _ENDS] > 0)

    def _scatter(self, pattern: int, count: int, rng: np.random.Generator) -> tuple[Floats, Floats]:
        """Uniform points in the cells that a flow touches, and the mass that each stands for."""
        raster = self.raster
        across = self._table[:, _ACROSS].reshape(-1, *raster.x.shape)[pattern]
        corners = np.stack([across[:-1, :-1], across[1:, :-1], across[:-1, 1:], across[1:, 1:]])
        cells = np.argwhere((corners.min(axis=0) < EDGE) & (corners.max(axis=0) > -EDGE))[:, ::-1]
        xy = raster.origin_m + raster.cell_m * (rng.choice(cells, count) + rng.random((count, 2)))
        return xy, self.density(pattern, xy) * len(cells) * raster.cell_m**2 / count

    def _entries(
        self, pattern: int, start: Floats, rng: np.random.Generator
    ) -> tuple[Floats, float]:
        """Entry points in proportion to the flux through the area's rim and the start line."""
        width_m, height_m = self.raster.area.width_m - 1, self.raster.area.height_m - 1
        corners = np.array([(1, 1), (1, height_m), (width_m, height_m), (width_m, 1), (1, 1)])
        lines = [np.linspace(corners[i], corners[i + 1], 4000) for i in range(4)] + [start]
        xy = np.concatenate([(line[1:] + line[:-1]) / 2 for line in lines])
        step = np.concatenate([np.diff(line, axis=0) for line in lines])
        velocity = self.velocity(pattern, xy)
        inward = velocity[:, 0] * step[:, 1] - velocity[:, 1] * step[:, 0]
        flux = self.density(pattern, xy) * np.maximum(inward, 0)
        return xy[rng.choice(len(xy), 2048, p=flux / flux.sum())], float(flux.sum())
