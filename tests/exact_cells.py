"""Vessels in a known field, their cells, and their posterior, with no learner, body or join."""

from types import SimpleNamespace

import numpy as np

from wakemap.model.fuse.cells import joined, records
from wakemap.model.fuse.posterior import Solver, Traffic

STRAY, FIRST = 0, 2


def bend(xy):
    """A field that flows east, swings north and south, and speeds up and slows down."""
    heading = 0.4 * np.sin(xy[:, 0] / 1500)
    speed = 6 + 0.8 * np.sin(xy[:, 0] / 2000 + xy[:, 1] / 3000)
    return speed[:, None] * np.column_stack([np.cos(heading), np.sin(heading)])


def sail(seed, vessels, seconds, box=(0, 0, 6000, 3000), step_s=2.0, spread=0.07, noise=0.2):
    """Yields rows of t, x, y, vx, vy, vessel. A vessel that leaves the box is replaced."""
    rng = np.random.default_rng(seed)
    x0, y0, x1, y1 = box
    xy = rng.uniform((x0, y0), (x1, y1), (vessels, 2))
    ids, factor = np.arange(vessels), rng.normal(1, spread, vessels)
    for t in np.arange(0, seconds, step_s):
        velocity = bend(xy) * factor[:, None]
        measured = velocity + rng.normal(0, noise, velocity.shape)
        yield np.column_stack([np.full(vessels, t), xy, measured, ids])
        xy = xy + velocity * step_s
        gone = xy[:, 0] > x1
        xy[gone] = rng.uniform((x0, y0), (x0, y1), (gone.sum(), 2))
        ids, factor[gone] = ids + gone * vessels, rng.normal(1, spread, gone.sum())


class Exact(SimpleNamespace):
    """The unrounded moments of rows of t, x, y, vx, vy, each standing for some `seconds`."""

    def __init__(self, rows, seconds, component=FIRST, size_m=1024.0):
        _, cell = np.unique(rows[:, 1:3] // size_m, axis=0, return_inverse=True)
        groups = [rows[cell == index, 1:5] for index in range(cell.max() + 1)]
        self.mean = np.array([z.mean(axis=0) for z in groups])
        self.root = np.linalg.cholesky([np.cov(z.T, ddof=0) + 1e-4 * np.eye(4) for z in groups])
        self.seconds, self.size_m = seconds * np.bincount(cell), np.full(len(groups), size_m)
        self.passes = self.seconds * np.hypot(*self.mean[:, 2:].T) / size_m
        self.component, self.runs = np.full(len(groups), component), np.zeros((len(groups), 2))
        self.ninths = np.zeros(len(groups), np.int64)

    def __len__(self):
        return len(self.seconds)


def posterior(cells, age_s, land=None, **present):
    """Component FIRST + k is pattern k, and the stray component is in none."""
    count = max([1, *(own.component.max(initial=0) - FIRST + 1 for own in cells)])
    pieces = [[] for _ in range(count + 1)]
    for own in cells:
        for component in np.unique(own.component):
            piece = records(own)[own.component == component].tobytes()
            pieces[max(component - FIRST + 1, 0)].append(piece)
    strays, *patterns = (
        Traffic(own, np.full(len(joined(own)), 1 / age_s), age_s, **present) for own in pieces
    )
    return Solver(land).posterior(strays, dict(enumerate(patterns)))
