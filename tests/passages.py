"""Straight lanes of any course, speed, rate and noise, as rows of t, x, y, vx, vy and track."""

from collections import defaultdict
from dataclasses import replace

import numpy as np

from wakemap import model
from wakemap.batch import MAX_ROWS, Batch, Watch

START_T, HOUR_S = 1_767_600_000, 3600


def lane(rng, middle, velocity, hours, every_s=20, noise=0.1, an_hour=40, length_m=2600, sheer=0):
    """The vessels that set out between two `hours`. Places and velocities are x + iy."""
    count = rng.poisson(an_hour * (hours[1] - hours[0])), 1
    way, own = velocity / abs(velocity), velocity * rng.normal(1, 0.06, count)
    own = own * np.exp(1j * rng.normal(0, np.radians(sheer), count))
    age_s = every_s * (rng.random(count) + np.arange(1.5 * length_m / abs(velocity) // every_s + 1))
    at = middle + way * (1j * rng.uniform(-225, 225, count) - length_m / 2) + own * age_s
    t = START_T + HOUR_S * rng.uniform(*hours, count) + age_s
    columns = t, at.real, at.imag, own.real, own.imag, rng.integers(1 << 40, size=count)
    rows = np.stack(np.broadcast_arrays(*columns), axis=-1)[age_s * abs(own) < length_m]
    return rows + rng.normal(0, (0, 5, 5, noise, noise, 0), rows.shape)


def in_order(*some):
    rows = np.vstack(some)
    return rows[rows[:, 0].argsort(kind="stable")]


def cut(rows, span_s=np.inf):
    """Batches of rows that are in order: as full as may be, within each `span_s`."""
    spans = np.split(rows, np.flatnonzero(np.diff(rows[:, 0] // span_s)) + 1)
    return [part for span in spans for part in np.array_split(span, -(-len(span) // MAX_ROWS))]


CALLERS = "gives ages", "in real time", "replays"


def calling(caller, now_t):
    """For `Fleet.fold`. Only the first of the CALLERS says anything: a craft has its own clock."""
    return {"arrived_t": now_t * (caller != "replays"), "age_s": 0 if "ages" in caller else None}


def batch_of(rows, ids=True):
    return Batch(*rows.T[:5].copy(), rows[:, 5].astype(np.int64) if ids else None)


class Fleet:
    """A learner for each stream that is named, and their common replica of coarse bodies."""

    def __init__(self):
        self.learners, self.coarse, self.fine = {}, {}, {}
        self.times = defaultdict(model.FleetTime)

    def fold(self, stream, *batches, ids=True, arrived_t=0.0, age_s=None):
        """Of a caller that says nothing. With `age_s` it is live, and its newest row so old."""
        for rows in batches:
            self.add(stream, replace(batch_of(rows, ids), arrived_t=arrived_t), age_s)
        return self

    def watch(self, stream, rows, t, seconds, water, arrived_t=0.0, age_s=None, ids=True, **said):
        """Of a sensor that states its watch. A live one's ended `age_s` ago."""
        watch = Watch(t, seconds, water, age_s=age_s, **said)
        for part in cut(rows) if len(rows) else [rows]:
            self.add(stream, replace(batch_of(part, ids), watch=watch, arrived_t=arrived_t), age_s)
        return self

    def add(self, stream, batch, age_s=None, steady_s=None):
        """`steady_s` is real time, if the craft's clock does not keep it."""
        learner, times = self.learners.setdefault(stream, model.Learner()), self.times[stream]
        if age_s is not None:
            newest_t = batch.watch.t if batch.watch else batch.t.max()
            batch = replace(batch, age_s=age_s + newest_t - batch.t)
        fleet_t = times.of(self.coarse, stream, steady_s or batch.arrived_t)
        stamp = model.fleet_stamp(self.coarse.values())
        hint = model.Hint(stamp, 0, (), fleet_t, times.error_s(batch.arrived_t), times.outvoted)
        self.fine[stream] = learner.fold(batch, hint)
        self.coarse[stream] = model.publish(self.coarse.get(stream, b""), self.fine[stream])
        return self

    def map(self, period="present", settled=True):
        return model.Fuser().fuse(self.fine if settled else self.coarse).during(period)
