"""Retries leave a sensor's scans out of order, or their parts at several craft."""

import numpy as np
import pytest
from open_bugs import known, require
from passages import START_T, batch_of

from wakemap import model
from wakemap.batch import Batch, Disc, Watch
from wakemap.model.publish import body as bodies
from wakemap.node.bodies import add

VESSELS = 12


def scan(second, apart_m=150):
    ids = np.arange(VESSELS)
    speed = 6 + ids % 5 / 5
    columns = START_T + second, 8000 + apart_m * ids + speed * second, 9000 + 40 * (ids % 3)
    rows = np.transpose(np.broadcast_arrays(*columns, speed, 0, ids))
    return rows + np.random.default_rng(second).normal(0, (0, 2, 2, 0.1, 0.1, 0), rows.shape)


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize("late_s", [3, 12])
def test_late_scans_without_ids_or_a_watch_pay_for_no_second_twice(late_s, seed):
    seconds, learner = np.arange(120), model.Learner()
    delays_s = np.random.default_rng(seed).uniform(0, late_s, len(seconds)) * (seconds > 20)
    for second in (seconds + delays_s).argsort().tolist():
        fine = learner.fold(batch_of(scan(second), ids=False))
    assert model.totals(fine).cells[0] == pytest.approx(VESSELS * len(seconds), rel=0.03)


@pytest.fixture(scope="module")
def merged():
    """Sixty scans in three parts each. Those of the last ten go to any of four other craft."""
    learners, fine, rng = [model.Learner() for _ in range(5)], {}, np.random.default_rng(0)
    for second in range(60):
        for rows in np.split(scan(second), 3):
            craft = int(rng.integers(1, 5)) if second >= 50 else 0
            watch = Watch(START_T + second, 1, Disc(9000, 9000, 1500))
            batch = Batch(**batch_of(rows).columns(), watch=watch)
            fine[craft] = learners[craft].fold(batch, model.Hint(scattered=craft > 0))
    return add(list(fine.values()))


def test_a_watch_that_several_craft_have_saved_counts_once_after_the_merge(merged):
    assert bodies.watched(merged).table["seconds"].sum() == pytest.approx(60, abs=1)


@known("Each craft sees too few rows of a track to confirm it.")
def test_their_rows_are_on_the_map(merged):
    records = model.components(merged)
    other = records["count"][records["id"] <= bodies.REST].sum()
    require(other <= 10 * VESSELS and model.measurements(merged) == 60 * VESSELS)
    assert other < VESSELS
