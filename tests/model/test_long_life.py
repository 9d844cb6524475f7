"""Short runs of the recipes of `benchmarks/years.py`, and of times that are wrong."""

from dataclasses import replace

import numpy as np
import pytest
from scenes import START_T, Fleet, fuse, lane

from wakemap import model
from wakemap.batch import Batch
from wakemap.lab.worlds.voyages import HOUR_S, Arc, batches, random_arc
from wakemap.model.learn import mixture, prior
from wakemap.model.learner import FIRST_PIECE
from wakemap.model.publish import body as bodies

LANE = Arc(6000 + 6000j, 0.4)


def maps(schedule, every_s=150):
    """The body after each (hour, hours, lanes) of traffic."""
    learner, rng = model.Learner(), np.random.default_rng(1)
    for hour, hours, arcs in schedule:
        for batch in batches(arcs, rng, START_T + hour * HOUR_S, hours * HOUR_S, every_s):
            body = learner.fold(batch)
        yield body


def flows(body):
    """How many pieces have the vessels to be listed."""
    records = bodies.components(body)
    return np.count_nonzero((records["id"] >= FIRST_PIECE) & (records["vessels"] >= 6))


def test_a_lane_with_heavy_tails_keeps_one_pattern_and_its_id_for_a_year():
    ids = set()
    for body in maps((24 * day, 2, [LANE]) for day in range(0, 365, 30)):
        assert flows(body) == 1
        ids.add(tuple(pattern.id for pattern in fuse({"a": body}).patterns))
    assert [len(listed) for listed in ids] == [1]


def test_without_the_wasserstein_weight_its_tails_become_flows(monkeypatch):
    monkeypatch.setattr(prior, "log_weight", lambda distance2: distance2 - np.inf)
    assert flows(*maps([(0, 24, [LANE])])) > 1


@pytest.mark.parametrize("speed", [lambda h: 1 - 0.3 * (h > 3), lambda h: 1 + 0.3 * np.sin(h)])
def test_a_lane_stays_one_flow_while_its_speed_changes(speed):
    hours = np.arange(0, 7, 0.25)
    schedule = [(h, 0.25, [replace(LANE, speed_m_s=6 * speed(h))]) for h in hours]
    assert {flows(body) for body in maps(schedule)} == {1}


def test_a_faster_flow_on_a_busy_lanes_water_gets_a_piece_of_its_own():
    fast = replace(LANE, speed_m_s=12, vessels_an_hour=100)
    assert [flows(body) for body in maps([(0, 4, [LANE]), (4, 0.5, [LANE, fast])])] == [1, 2]
