"""Two hours of three tidy lanes in watched water, of which the truth is known."""

from dataclasses import replace

import numpy as np

from wakemap.batch import Polygon, Watch
from wakemap.lab.worlds.voyages import Arc, batches

START_T, SPAN_S = 1_767_600_000.0, 7200
EAST = Arc(5000 + 2000j, course=0, length_m=8000, speed_m_s=5, vessels_an_hour=60)
WEST = Arc(5000 + 3000j, course=np.pi, length_m=8000, speed_m_s=8, vessels_an_hour=30)
BEND = Arc(5000 + 7000j, course=0, length_m=8000, turn=2.0, speed_m_s=6, vessels_an_hour=40)
WATCHED = Polygon((0, 10_000, 10_000, 0), (0, 0, 12_000, 12_000))


def watched_batches(seed=0, arcs=(EAST, WEST, BEND), every_s=20):
    """The lanes are full from the start."""
    rng, until_t = np.random.default_rng(seed), START_T
    for batch in batches(arcs, rng, START_T - 2400, SPAN_S + 2400, every_s):
        if len(batch := batch[(batch.t > START_T) & (batch.t < START_T + SPAN_S)]):
            from_t, until_t = until_t, float(batch.t[-1])
            yield replace(batch, watch=Watch(until_t, until_t - from_t, WATCHED))


def reports(arc, last_m, pace=1.0, aside_m=0.0):
    """(1, 5, 5): a vessel's reports, 30 s apart, that end so far from a lane's middle."""
    t = np.arange(-120.0, 1, 30)
    place, ahead = arc.at(last_m + t * pace * arc.speed_m_s)
    place, velocity = place + 1j * ahead * aside_m, ahead * pace * arc.speed_m_s
    return np.column_stack([START_T + t, place.real, place.imag, velocity.real, velocity.imag])[
        None
    ]
