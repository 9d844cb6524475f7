"""Vessels with known components, and a stream that files them, for testing below the learner."""

import numpy as np

from wakemap import model
from wakemap.batch import Batch
from wakemap.model.fuse.posterior import Posterior, observations
from wakemap.model.learn import moments, paths
from wakemap.model.publish import body as bodies
from wakemap.model.publish.statistics import Component, Statistics

FIRST = 2
"""The component that stands for pattern 0."""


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


def row_sums(x, y, vx, vy, seconds):
    return moments.gaussian_sums(seconds, np.column_stack([x, y, vx, vy]), np.zeros((len(x), 4, 4)))


class Stream:
    """`body` is the fine one."""

    def __init__(self, body=b""):
        self.statistics, self.body, self.coarse = Statistics(body), body, body

    def fold(self, rows, component=FIRST, seconds=2.0):
        ids = np.broadcast_to(component, len(rows)).astype(np.int64)
        for key, count in zip(*np.unique(ids, return_counts=True), strict=True):
            self.statistics.components.setdefault(int(key), Component()).count += int(count)
        seconds = np.full(len(rows), float(seconds))
        self.statistics.cover(Batch(*rows.T[:5]), seconds)
        self.statistics.observe(*paths.entries(ids, rows[:, 1:5], seconds, 0 * rows[:, :2]))
        self.body = self.statistics.publish()
        self.coarse = model.publish(self.coarse, self.body)
        return self.body

    def fold_all(self, batches, **options):
        return [self.fold(rows, **options) for rows in batches]

    @property
    def cells(self):
        return bodies.read(self.body).cells


def posterior(cells, age_s):
    """Component FIRST + k is pattern k, and the stray component is in none."""
    each = [np.unique(own.component) for own in cells]
    ids, starts = np.concatenate([[], *each]), np.cumsum([0, *map(len, each)])[:-1]
    labels = np.maximum(ids - FIRST, -1)
    observed = [observations(own, [len(own)])[0] for own in cells]
    return Posterior(observed, starts, ids, labels, np.full(int(labels.max(initial=0)) + 1, age_s))
