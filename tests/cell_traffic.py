"""A stream that files rows under known components, for testing below the learner."""

import numpy as np
from exact_cells import FIRST

from wakemap import model
from wakemap.batch import Batch
from wakemap.model.learn import moments, paths
from wakemap.model.publish import body as bodies
from wakemap.model.publish.lags import Outside
from wakemap.model.publish.statistics import Component, Statistics


def row_sums(x, y, vx, vy, seconds):
    return moments.gaussian_sums(seconds, np.column_stack([x, y, vx, vy]), np.zeros((len(x), 4, 4)))


class Stream:
    """`body` is the fine one."""

    def __init__(self, body=b""):
        self.statistics, self.body, self.coarse = Statistics(body), body, body
        if body:
            self.statistics.absorb(body, np.arange(bodies.MAX_COMPONENTS))

    def fold(self, rows, component=FIRST, seconds=2.0):
        ids = np.broadcast_to(component, len(rows)).astype(np.int64)
        for key, count in zip(*np.unique(ids, return_counts=True), strict=True):
            self.statistics.components.setdefault(int(key), Component()).count += int(count)
        seconds = np.full(len(rows), float(seconds))
        batch = Batch(*rows.T[:5])
        self.statistics.cover(self.statistics.admit(batch, Outside()).batch, seconds, seconds[0])
        self.statistics.date(ids)
        self.statistics.observe(*paths.entries(ids, rows[:, 1:5], seconds, 0 * rows[:, :2]))
        self.body = self.statistics.body()
        self.coarse = model.publish(self.coarse, self.body)
        return self.body

    def fold_all(self, batches, **options):
        return [self.fold(rows, **options) for rows in batches]

    @property
    def cells(self):
        return bodies.read(self.body).cells
