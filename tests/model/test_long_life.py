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


@pytest.mark.long
def test_a_lane_with_heavy_tails_keeps_one_pattern_and_its_id_for_a_year():
    ids = set()
    for body in maps((24 * day, 2, [LANE]) for day in range(0, 365, 30)):
        assert flows(body) == 1
        ids.add(tuple(pattern.id for pattern in fuse({"a": body}).patterns))
    assert [len(listed) for listed in ids] == [1]


@pytest.mark.long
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


@pytest.mark.long
def test_new_lanes_find_room_when_old_ones_have_filled_it(monkeypatch):
    monkeypatch.setattr(mixture, "FREE_TABLES", mixture.MAX_TABLES - 30)
    rng = np.random.default_rng(0)
    arcs = [random_arc(rng, 12_000, 60) for _ in range(80)]
    for change, body in enumerate(maps((2 * k, 2, arcs[k : k + 3]) for k in range(78))):
        newest, cells = arcs[change + 2], bodies.read(body).cells
        ahead = newest.speed_m_s * np.exp(1j * newest.course)
        place, velocity = (cells.mean[:, i : i + 2] @ (1, 1j) for i in (0, 2))
        its_own = (abs(place - newest.middle) < 1000) & (abs(velocity / ahead - 1) < 0.2)
        assert (cells.component[its_own] >= FIRST_PIECE).any()
        assert len(bodies.components(body)) <= 34


@pytest.mark.parametrize("tracks", [True, False])
@pytest.mark.parametrize("wrong_t", [0, START_T - 300, START_T + 400, START_T + 3.2e7])
def test_a_batch_with_a_wrong_time_harms_nothing(wrong_t, tracks):
    old, new = lane((1, 8), (19, 9)), lane((5, 1), (6, 19))
    fleet = Fleet(1, tracks=tracks).watch([old], range(40))
    (before,) = fuse(fleet.bodies).patterns
    z = np.vstack([flow(np.random.default_rng([0, k]), 40) for k, flow in enumerate([old, new])])
    fleet.fold("craft-0", Batch(np.full(120, wrong_t), *z.T, np.arange(120) if tracks else None))
    patterns = fuse(fleet.watch([old, new], range(41, 80)).bodies).patterns
    assert len(patterns) == 2
    assert before.id in [pattern.id for pattern in patterns]
    assert all(abs(pattern.last_seen - START_T - 79) < 10 for pattern in patterns)
    tags = [bodies.tag(record) for record in bodies.components(fleet.bodies["craft-0"])]
    assert all(0 <= int.from_bytes(tag[:5]) - START_T < 500 for tag in tags if tag)


def test_the_strays_of_a_like_lane_do_not_keep_a_closed_one_awake():
    closed, like = (replace(LANE, course=course, vessels_an_hour=300) for course in (0.4, 0.6))
    *_, before, after = maps(
        [(0, 2, [closed]), (2, 4, [closed, like]), (6, 3, [like]), (9, 9, [like])]
    )
    old, new = ({r["id"]: r["count"] for r in bodies.components(b)} for b in (before, after))
    large = [key for key, count in old.items() if key >= FIRST_PIECE and count > 1000]
    assert sorted(new[key] == old[key] for key in large) == [False, True]


def test_a_ferry_that_runs_one_hour_in_twelve_wakes_its_own_piece():
    ferry, busy = Arc(6000 + 6000j, 2, vessels_an_hour=40), replace(LANE, vessels_an_hour=100)
    day = [(0, 1, [busy, ferry]), (1, 11, [busy])]
    found = list(maps((12 * k + hour, hours, arcs) for k in range(4) for hour, hours, arcs in day))
    assert {flows(body) for body in found} == {2}
    listed = [sorted(pattern.id for pattern in fuse({"a": body}).patterns) for body in found]
    assert len(listed[0]) == 2
    assert listed[2:] == listed[:1] * 6
