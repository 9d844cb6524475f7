"""A track weighs about its span, in whatever order its rows arrive."""

from dataclasses import replace

import numpy as np
import pytest
from passages import START_T, batch_of, in_order, lane
from regular_traffic import seen

from wakemap import model
from wakemap.batch import Batch, Disc, Watch
from wakemap.lab.sums import RowSums
from wakemap.model.learn.weights import MAX_TRACKS, Weigher

VESSELS, SCANS = 5, 200


def late(rng):
    order = list(range(SCANS))
    for _ in range(10):
        order.insert(rng.integers(at := rng.integers(SCANS), SCANS), order.pop(at))
    return order


ORDERS = {
    "late": late,
    "backlog": lambda rng: np.r_[:60, np.c_[130:200, 60:130].ravel()],
    "newest first": lambda rng: np.arange(SCANS)[::-1],
    "overtaken": lambda rng: np.argsort(np.arange(SCANS) + 7 * (np.arange(SCANS) % 3 == 0)),
    "sent twice": lambda rng: np.r_[:SCANS, :SCANS],
    "shuffled": lambda rng: np.argsort(np.arange(SCANS) + rng.uniform(0, 40, SCANS)),
}


@pytest.mark.long
@pytest.mark.parametrize("every_s", [1, 10, 60])
@pytest.mark.parametrize("order", ORDERS)
def test_the_weights_add_up_to_the_vessel_time_and_the_oracle_agrees(order, every_s):
    learner, sums, one = model.Learner(), RowSums(), np.ones(VESSELS)
    for n, scan in enumerate(ORDERS[order](np.random.default_rng(every_s)), 1):
        t, track = every_s * scan * one, np.arange(VESSELS)
        batch = Batch(START_T + t, 1000 + 2 * t, 500.0 * track, 2 * one, 0 * one, track)
        totals = model.totals(learner.fold(batch))
        sums.add("craft", n, batch)
    assert totals.cells[0] == pytest.approx(VESSELS * SCANS * every_s, rel=0.05)
    assert sums.expected().problems(totals) == []


@pytest.mark.parametrize("every_s", [1, 180])
def test_a_fast_simulation_with_refused_and_late_batches_pays_for_what_it_watched(every_s):
    learner, sums, one, track = model.Learner(), RowSums(), np.ones(VESSELS), np.arange(VESSELS)
    scans = np.r_[:20, 100:120, 300:320, 60:70]
    for n, scan in enumerate(scans, 1):
        t, water = START_T + every_s * scan * one, Disc(0, 0, 9000)
        watch, arrived_t = Watch(t[0], every_s, water), START_T + n if every_s == 1 else 0
        batch = Batch(t, 1000 + scan * one, 500.0 * track, 2 * one, 0 * one, track, watch)
        body = learner.fold(batch := replace(batch, arrived_t=arrived_t))
        sums.add("craft", n, batch)
    totals = model.totals(body)
    assert totals.cells[0] == pytest.approx(VESSELS * len(scans) * every_s, rel=0.03)
    assert sums.expected().problems(totals) == []


def test_a_radar_that_misses_most_scans_loses_little_time_at_the_ends_of_its_tracks():
    learner, sums, rng = model.Learner(), RowSums(), np.random.default_rng(0)
    for scan in range(400):
        track = np.arange(4 * scan, 4 * scan + 120)[rng.random(120) < 0.3]
        t, one = START_T + 5.0 * scan, np.ones(len(track))
        place = 2000 + 30.0 * (scan - track // 4), 2000 + 200.0 * (track % 4)
        batch = Batch(t * one, *place, 6 * one, 0 * one, track, Watch(t, 5, Disc(2000, 2000, 2000)))
        totals = model.totals(learner.fold(batch))
        sums.add("craft", scan + 1, batch)
    assert totals.cells[0] == pytest.approx(400 * 5 * 120, rel=0.05)
    assert sums.expected().problems(totals) == []


@pytest.mark.parametrize("every_s", [20, 60, 100])
def test_vessels_that_report_at_random_pay_for_both_ends_of_their_passes(every_s):
    rng, learner, sums = np.random.default_rng(2), model.Learner(), RowSums()
    rows = in_order(lane(rng, 0j, 6, (0, 0.5), 1, an_hour=240))
    reported = rows[rng.random(len(rows)) < 1 / every_s]
    for n, t in enumerate(np.arange(rows[0, 0], rows[-1, 0] + 30, 30).tolist(), 1):
        watch = Watch(t, 30, Disc(0, 0, 2000), ais=True)
        sums.add("craft", n, batch := replace(batch_of(seen(reported, t, 30, None)), watch=watch))
        totals = model.totals(learner.fold(batch))
    assert totals.cells[0] == pytest.approx(len(rows), rel=0.06)
    assert sums.expected().problems(totals) == []


def test_ten_scans_that_share_a_whole_second_weigh_one():
    learner, track = model.Learner(), np.tile(np.arange(VESSELS), 10)
    for second in range(30):
        x, one = 1000 + 2 * (second + np.arange(10).repeat(VESSELS) / 10), np.ones(len(track))
        body = learner.fold(
            Batch((START_T + second) * one, x, 500.0 * track, 2 * one, 0 * one, track)
        )
    assert model.totals(body).cells[0] == pytest.approx(30 * VESSELS, rel=0.03)


def test_the_weigher_forgets_the_oldest_of_too_many_tracks():
    weigher, one = Weigher(), np.ones(200)
    for scan in range(2 * MAX_TRACKS // 100):
        weigher.weigh(Batch(scan * one, one, one, one, one, 100 * scan + np.arange(200)))
    assert max(len(weigher.places), len(weigher.gaps)) <= MAX_TRACKS + 200


@pytest.mark.parametrize("under_way_s", [130, 250, 400])
def test_a_long_gap_is_paid_for_the_time_under_way(under_way_s):
    t, one, sums = np.r_[0:100:10, 490:590:10].astype(float), np.ones(20), RowSums()
    sailed_s = t - (t > 100) * (400 - under_way_s)
    batch = Batch(START_T + t, 1000 + 5 * sailed_s, one, 5 * one, 0 * one, np.full(20, 7))
    totals = model.totals(model.Learner().fold(batch))
    sums.add("craft", 1, batch)
    assert totals.cells[0] == pytest.approx(190 + under_way_s, rel=0.03)
    assert sums.expected().problems(totals) == []
