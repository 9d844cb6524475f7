"""A fleet whose water is of every kind: busy, empty, stale, never watched, and beyond its area."""

import time
from contextlib import contextmanager

import numpy as np
from calls import Caller, eventually
from straight_lanes import AREA

import wakemap
from wakemap.lab.launcher import LocalFleet

BUSY, EMPTY, STALE, UNWATCHED = (2000, 4000), (2000, 5500), (5500, 1200), (6000, 7000)
BEYOND = (9000, 4000)
VESSELS, WATCHED_S, STALE_S = 40, 400, 3 * 3600
_LANE_M = 10_000


@contextmanager
def watched_water(folder):
    """Yields the fleet and the time of its last watch. An eastbound lane runs out of the area."""
    rng, now = np.random.default_rng(0), round(time.time())
    start, across = (np.arange(VESSELS) + 0.5) * _LANE_M / VESSELS, rng.normal(4000, 100, VESSELS)
    strip = {"x": [0, _LANE_M, _LANE_M, 0], "y": [3000, 3000, 6000, 6000]}
    with LocalFleet(folder, 3, AREA) as fleet:
        with wakemap.Sensor.of_fleet(folder, "craft-001") as sensor:
            place = {"x": STALE[0], "y": STALE[1], "range_m": 1100}
            tokens = [sensor.send(watch={"t": now - STALE_S, "seconds": 60, **place}).token]
        with wakemap.Sensor.of_fleet(folder, "craft-000") as sensor:
            for second in range(10, WATCHED_S + 1, 10):
                lap, x = np.divmod(start + 5 * second, _LANE_M)
                vx, vy = rng.normal((5, 0), 0.15, (VESSELS, 2)).T
                rows = {"t": np.full(VESSELS, now - WATCHED_S + second), "x": x, "y": across}
                rows |= {"vx": vx, "vy": vy, "track": np.arange(VESSELS) + VESSELS * lap}
                saved = sensor.send(rows, {"seconds": 10, "polygon": strip})
        for craft in (Caller(fleet.running, index) for index in range(3)):
            token = ",".join([*tokens, saved.token])
            eventually(lambda: not craft.status(token)["holding_back"])  # noqa: B023
        yield fleet, now
