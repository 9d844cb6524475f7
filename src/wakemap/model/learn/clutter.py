"""How many false returns to expect, by place and velocity, judged from the rows in no track.

False returns have no preferred course, and a flow has. So the rows that run *across* a given one
measure the clutter around it without counting its own flow.
"""

import numpy as np
from numpy.typing import NDArray

from wakemap.area import Floats

_SPEED_EDGES = 0.5 * np.sqrt(2.0) ** np.arange(17)
_PATCHES_M = np.array([[64], [256], [1024]])
_BUCKETS = 4093
_AXES = 4
_FEWEST_ROWS = 16


def log_intensity(rows: Floats, loose: NDArray[np.bool_], area_m2: float) -> Floats:
    """For (n, 4) untracked rows, the log of false returns per m^2 and per (m/s)^2 at each.

    It is an even rate, from the rows that are `loose`, or that of a denser patch around the row.
    """
    speed = np.hypot(rows[:, 2], rows[:, 3])
    ring = np.clip(np.searchsorted(_SPEED_EDGES, speed), 1, len(_SPEED_EDGES) - 1)
    rate = (np.bincount(ring[loose], minlength=len(_SPEED_EDGES))[ring] + 0.5) / area_m2
    if len(rows) >= _FEWEST_ROWS:
        axis = np.floor(np.arctan2(rows[:, 3], rows[:, 2]) * _AXES / np.pi).astype(int) % _AXES
        column, row = (np.floor(rows[:, i] / _PATCHES_M).astype(int) for i in (0, 1))
        patch = (column * 73 + row * 1031) % _BUCKETS + _BUCKETS * np.arange(3)[:, None]
        counts = np.bincount((patch * _AXES + axis).ravel(), minlength=3 * _BUCKETS * _AXES)
        across = counts[patch * _AXES + (axis + _AXES // 2) % _AXES]
        local = (np.maximum(across - 1, 0) * _AXES / _PATCHES_M**2).max(axis=0)
        rate = np.maximum(rate, local * np.bincount(ring)[ring] / len(rows))
    return np.log(rate / (np.pi * _SPEED_EDGES[ring] ** 2 / 2))
