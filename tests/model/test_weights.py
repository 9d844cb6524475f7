"""A track weighs about its span, in whatever order its rows arrive."""

import numpy as np
import pytest
from passages import START_T

from wakemap import model
from wakemap.batch import Batch
from wakemap.lab.sums import RowSums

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
