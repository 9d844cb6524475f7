"""How many false returns to expect, by place and velocity, judged from the rows in no track.

False returns have no preferred course, and a flow has. So the rows that run *across* a given one
measure the clutter around it without counting its own flow.
"""

import numpy as np
from numpy.typing import NDArray

from wakemap.area import Floats
from wakemap.model.learn.moments import Ints
from wakemap.model.settings import learn as settings

_SPEED_EDGES = 0.5 * np.sqrt(2.0) ** np.arange(17)  # From a knot to past the fastest valid row.
_RING_AREAS = np.pi * _SPEED_EDGES**2 / 2
_PATCHES_M = np.array([[64], [256], [1024]])  # From a buoy's echo to a rain shower.
_BUCKETS = 4093  # A prime, into which patches are hashed.
_AXES = 4  # Of course, 45 degrees apart.


def log_intensity(rows: Floats, false: Floats, area_m2: float, only_across: bool) -> Floats:
    """At (n, 4) rows, the log of the (m, 4) `false` ones per m^2 and per (m/s)^2.

    It is an even rate over the sector, or that of a denser patch around the row. The even rate
    may also be judged `only_across` the row's course. A tracker needs that, or a lane's unconfirmed
    vessels would keep each other so. Seating does not: it would give them to a parallel lane.
    """
    z = np.concatenate([rows, false])
    size, (x, y, vx, vy) = len(rows), z.T
    ring = _SPEED_EDGES.searchsorted(np.hypot(vx, vy)).clip(1, len(_SPEED_EDGES) - 1)
    axis: Ints = np.floor(np.arctan2(vy, vx) * _AXES / np.pi).astype(int)
    patch = (x // _PATCHES_M * 73 + y // _PATCHES_M * 1031).astype(int) % _BUCKETS
    patch = (patch + _BUCKETS * np.arange(len(_PATCHES_M))[:, None]) * _AXES
    counts = np.bincount((patch + axis % _AXES)[:, size:].ravel(), minlength=patch.max() + _AXES)
    across = counts[(patch + (axis + _AXES // 2) % _AXES)[:, :size]]
    local = (np.maximum(across - 1, 0) * _AXES / _PATCHES_M**2).max(axis=0) / max(len(false), 1)
    counts = np.bincount((ring * _AXES + axis % _AXES)[size:], minlength=len(_SPEED_EDGES) * _AXES)
    alike = counts.reshape(-1, _AXES).sum(axis=1)[ring[:size]]
    if only_across:
        alike = _AXES * counts[(ring * _AXES + (axis + _AXES // 2) % _AXES)[:size]]
    return np.log((alike + 0.5) * np.maximum(local, 1 / area_m2) / _RING_AREAS[ring[:size]])


def on_a_common_course(vx: Floats, vy: Floats) -> NDArray[np.bool_]:
    """The rows in those octants of course that hold far more than the usual one."""
    octant = np.floor(np.arctan2(vy, vx) * 4 / np.pi).astype(int) % 8
    counts = np.bincount(octant, minlength=8)
    return counts[octant] > 2 * np.sort(counts)[3] + settings.CHANCE_ROWS
