"""Walkers in a square hall: east, west, and north across both."""

import numpy as np

START_T = 1_767_600_000
PLACES = {"x": [3, 3, 10], "y": [6, 14, 2]}
"""One on each stream, in a hall of 20 m."""
COURSES = np.array([(1, 0), (-1, 0), (0, 1)])


def hall(seed, walkers=60, side_m=20.0, speed=1.3, rows=40, start_t=START_T):
    """Columns, by walker and then by time."""
    rng = np.random.default_rng(seed)
    track = np.arange(walkers).repeat(rows)
    way, pace = track % 3, speed * rng.normal(1, 0.1, walkers)[track]
    along = np.tile(np.linspace(0, side_m, rows), walkers)
    across = side_m * (np.array([0.3, 0.7, 0.5])[way] + rng.normal(0, 0.02, walkers)[track])
    vx, vy = COURSES[way].T * pace + rng.normal(0, 0.05 * speed, (2, len(track)))
    return {
        "t": start_t + track * side_m / speed / 10 + along / pace,
        "x": np.choose(way, [along, side_m - along, across]),
        "y": np.where(way == 2, along, across),
        "vx": vx,
        "vy": vy,
        "track": track,
    }
