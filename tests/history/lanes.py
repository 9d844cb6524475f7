"""A lane whose traffic is known exactly, as batches for the model or for a craft."""

from datetime import date

import numpy as np

from wakemap.area import Area
from wakemap.batch import Batch, Disc, Watch
from wakemap.history import Grid

GRID = Grid(Area())
MONDAY = date(2026, 1, 5).toordinal()
SPEED, APART_M, LENGTH_M = 5.0, 500.0, 6000.0
AN_HOUR, IN_ZONE = 3600 * SPEED / APART_M, 2000 / APART_M
GATE = {"x": [6000, 6000], "y": [4000, 6000]}
ZONE = {"x": [5000, 7000, 7000, 5000], "y": [4000, 4000, 6000, 6000]}


def scans(first_t, count, every_s=10.0, each=1, **watch):
    """Vessels sail east from x = 3,000, near y = 5,000. The sensor sees one in `each`."""
    for t in first_t + every_s * np.arange(1, count + 1):
        newest = int(SPEED * t // APART_M)
        vessel = np.arange(newest, newest - int(LENGTH_M / APART_M), -1)
        vessel = vessel[vessel % each == 0]
        one, x = np.ones(len(vessel)), 3000 + SPEED * t - APART_M * vessel
        its = Watch(float(t), every_s, Disc(6000, 5000, 3200), **watch)
        yield Batch(t * one, x, 4700 + vessel * 37 % 600.0, SPEED * one, 0 * one, vessel, its)
