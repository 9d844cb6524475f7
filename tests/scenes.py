"""Lanes drawn as polylines, and a fleet of learners to watch them. Unlike the lab's worlds."""

import numpy as np

from wakemap import model
from wakemap.area import Area
from wakemap.batch import Batch

AREA = Area(width_m=20_000, height_m=20_000)
START_T = 1_767_600_000.0


def lane(*corners_km, speed=6.0, vessels=60, width_m=120, spread=0.06):
    """Returns a function of (generator, seconds) that gives (vessels, 4) true states."""
    corners = np.array([complex(*corner) for corner in corners_km]) * 1000
    legs = np.diff(corners)
    ends = np.cumsum(abs(legs))

    def states(rng, seconds):
        own = speed * rng.normal(1, spread, vessels)
        run = (rng.uniform(0, ends[-1], vessels) + own * seconds) % ends[-1]
        leg = np.searchsorted(ends, run)
        ahead = legs[leg] / abs(legs[leg])
        at = corners[leg + 1] + ahead * (run - ends[leg] + 1j * rng.normal(0, width_m, vessels))
        return np.column_stack([at.real, at.imag, (ahead * own).real, (ahead * own).imag])

    return states


def field(course_deg, speed=6.0, vessels=80):
    """A gently turning current over the whole area."""

    def states(rng, seconds):
        at = rng.uniform(500, 19_500, (vessels, 2))
        angle = np.radians(course_deg) + 0.3 * np.sin(at[:, 0] / 7000 + course_deg)
        velocity = np.column_stack([np.sin(angle), np.cos(angle)])
        velocity *= speed * rng.normal(1, 0.06, (vessels, 1))
        return np.hstack([at + velocity * seconds, velocity])

    return states


def clutter(rows=60, centre=(10_000, 10_000), sigma_m=5000):
    def states(rng, seconds):
        rng = np.random.default_rng([rng.integers(1 << 30), int(seconds)])
        return np.hstack([rng.normal(centre, sigma_m, (rows, 2)), rng.normal(0, 4, (rows, 2))])

    return states


def wanderers(vessels=60, speed=8.0):
    """Real vessels on courses of their own. At speed zero, they are moored."""

    def states(rng, seconds):
        at, velocity = rng.uniform(0, 20_000, (vessels, 2)), rng.uniform(-1, 1, (vessels, 2))
        return np.hstack([at + velocity * speed * seconds, velocity * speed])

    return states


def arc(x_km, y_km, radius_km, from_deg, to_deg):
    angle = np.radians(np.linspace(from_deg, to_deg, 30))
    return np.column_stack([np.cos(angle), np.sin(angle)]) * radius_km + (x_km, y_km)


EAST, WEST = lane((1, 8), (19, 9)), lane((19, 9), (1, 8))
NORTH = lane((7, 1), (8, 19))
SCENES = {
    "one lane": [EAST],
    "corners": [lane((1, 3), (8, 3), (12, 8), (13, 18), vessels=100)],
    "ring": [lane(*arc(10, 10, 6, 0, 360), vessels=120)],
    "u-turn": [lane((1, 6), *arc(13, 9, 3, -90, 90), (1, 12), vessels=120)],
    "two ways": [EAST, WEST],
    "crossing": [EAST, NORTH],
    "shallow crossing": [EAST, lane((1, 4), (19, 14))],
    "parallel": [lane((1, 3), (19, 3)), lane((1, 7), (19, 7))],
    "two speeds": [EAST, lane((1, 8), (19, 9), speed=12)],
    "two at a corner": [lane((2, 9), (10, 9), speed=8), lane((10.2, 9.2), (11, 18), speed=10.6)],
    "fork": [lane((1, 9), (9, 9), (19, 9)), lane((1, 9), (9, 9), (18, 16))],
    "wide fork": [lane((1, 9), (9, 9), (18, 3)), lane((1, 9), (9, 9), (18, 15))],
    "currents": [field(course) for course in (0, 80, 170, 260)],
    "lane across a field": [NORTH, field(100)],
}


def twelve_lanes(fleet, rng, hours=12):
    """They cross in 12 km, and the oldest is replaced every two hours. Yields, every four hours,
    rows along all the lanes that there have been, and their numbers."""
    ends = rng.uniform(500, 11_500, (999, 2, 2)) @ [1, 1j]
    start, end = ends[abs(ends[:, 0] - ends[:, 1]) > 7000][: 12 + hours // 2].T[:, :, None]
    length, speed = abs(end - start), rng.uniform(4, 12, start.shape)
    way, shape = (end - start) / length, (len(start), 5)
    run, (own, aside, ids), gone = (
        length * rng.random(shape),
        np.zeros((3, *shape)),
        np.ones(shape, bool),
    )
    for second in range(20, hours * 3600 + 1, 20):
        draws = (
            rng.normal(1, 0.06, shape),
            rng.normal(0, 80, shape),
            rng.integers(1 << 40, size=shape),
        )
        own, aside, ids = np.where(gone, draws, (own, aside, ids))
        first = (second - 1) // 7200
        z = _rows(start + way * (run + 1j * aside), way * speed * own)[5 * first :][:60]
        fleet.see(z, ids.ravel()[5 * first :][:60].astype(int), second)
        run += 20 * speed * own
        run[gone := run > length] = 0
        if second % 14_400 == 0:
            z = _rows(start + way * length * np.linspace(0, 1, 30), way * speed)[
                : 30 * (first + 12)
            ]
            yield second // 3600, z, np.arange(len(z)) // 30


def crowd(fleet, rng, hours=6):
    """One lane, among vessels that each sail for half an hour on a course of their own."""
    real, count, seed = lane((1, 8), (19, 9), vessels=20), rng.choice([10, 60]), rng.integers(99)
    z, ids, gone = np.zeros((count, 4)), np.zeros(count, int), np.ones(count, bool)
    for second in range(0, hours * 3600, 60):
        velocity = rng.uniform(2, 10, count) * np.exp(2j * np.pi * rng.random(count))
        z[gone] = _rows(rng.uniform(0, 20_000, (count, 2)) @ [1, 1j], velocity)[gone]
        ids[gone] = rng.integers(20, 1 << 40, gone.sum())
        fleet.see(
            np.vstack([real(np.random.default_rng(seed), second), z]), np.r_[:20, ids], second
        )
        z[:, :2] += 60 * z[:, 2:]
        gone = (abs(z[:, :2] - 10_000) > 10_000).any(axis=1) | (rng.random(count) < 1 / 30)
    yield hours, real(np.random.default_rng(seed), 0), np.zeros(20, int)


def lone_rows(fleet, rng):
    """Eight parallel lanes, of which a second stream gets ten single rows."""
    number, slot = np.divmod(np.arange(8 * 24), 24)
    start, speed = 2000 + 5000 * (number % 2) + 250 * slot + 1250j * (number + 1), 4 + number / 2
    for second in range(20):
        fleet.see(z := _rows(start + speed * second, speed + 0j), np.arange(len(z)), second)
        if second % 2:
            one = rng.integers(len(z), size=1)
            fleet.fold("second", Batch(np.full(1, START_T + second), *z[one].T, one))
    yield 0, z, number


def corner(fleet, rng):
    """A lane that turns by 40 to 90 degrees; or two, of 8 and 10.6 m/s, that nearly meet."""
    at, way = complex(*rng.uniform(8.5, 11.5, 2)), 8 * np.exp(2j * np.pi * rng.random())
    turn = np.exp(1j * np.radians(rng.uniform(40, 90)) * rng.choice([-1, 1]))
    legs = np.array([at - way, at, at + way * turn]).view(float).reshape(3, 2)
    flows = [lane(*legs)]
    if rng.random() < 0.5:
        flows = [lane(*legs[:2], speed=8), lane(*legs[1:] + rng.normal(0, 0.2, 2), speed=10.6)]
    fleet.watch(flows, range(10))
    yield 0, np.vstack([flow(rng, 0) for flow in flows]), np.arange(len(flows)).repeat(60)


def _rows(place, velocity):
    place, velocity = (each.ravel() for each in np.broadcast_arrays(place, velocity))
    return np.column_stack([place.real, place.imag, velocity.real, velocity.imag])


STORIES = {"twelve": twelve_lanes, "crowd": crowd, "lone": lone_rows, "corner": corner}


class Fleet:
    """One learner for each square of a grid. `bodies` is their common replica."""

    def __init__(self, across=2, name="craft", seed=0, tracks=True):
        self.across, self.name, self.seed, self.tracks = across, name, seed, tracks
        self.bodies, self.learners, self.rows = {}, {}, 0

    def watch(self, flows, seconds):
        for second in seconds:
            z = np.vstack(
                [
                    flow(np.random.default_rng([self.seed, k]), second)
                    for k, flow in enumerate(flows)
                ]
            )
            self.see(z, np.arange(len(z)), second)
        return self

    def see(self, z, ids, second):
        z = z + np.random.default_rng([self.seed, 99, second]).normal(
            0, (5, 5, 0.15, 0.15), z.shape
        )
        square = np.clip(z[:, :2] * self.across // AREA.width_m, 0, self.across - 1)
        craft = (square @ (self.across, 1)).astype(int)
        for index in np.unique(craft):
            rows = np.flatnonzero(craft == index)[:200]
            t, track = np.full(len(rows), START_T + second), ids[rows] if self.tracks else None
            self.fold(f"{self.name}-{index}", Batch(t, *z[rows].T, track))

    def fold(self, stream, batch):
        if stream not in self.learners:
            self.learners[stream] = model.Learner.resume(self.bodies.get(stream, b""))
        hint = model.Hint(model.fleet_stamp(self.bodies.values()))
        self.bodies[stream] = self.learners[stream].fold(batch, hint)
        self.rows += len(batch)


def fuse(bodies):
    return model.Fuser().fuse(bodies)
