"""Retries leave a sensor's scans out of order, or their parts at several craft."""

from dataclasses import replace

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
def pieces():
    """Sixty scans in three parts each. Those of the last ten go to any of four other craft."""
    learners, fine, rng = [model.Learner() for _ in range(5)], {}, np.random.default_rng(0)
    for second in range(60):
        for rows in np.split(scan(second), 3):
            craft = int(rng.integers(1, 5)) if second >= 50 else 0
            watch = Watch(START_T + second, 1, Disc(9000, 9000, 1500))
            batch = Batch(**batch_of(rows).columns(), watch=watch)
            fine[craft] = learners[craft].fold(batch, model.Hint(scattered=craft > 0))
    return list(fine.values())


@pytest.fixture(scope="module")
def merged(pieces):
    return add(pieces)


def test_a_watch_that_several_craft_have_saved_counts_once_after_the_merge(merged):
    assert bodies.watched(merged).table["seconds"].sum() == pytest.approx(60, abs=1)


@known("Each craft sees too few rows of a track to confirm it.")
def test_their_rows_are_on_the_map(merged):
    records = model.components(merged)
    other = records["count"][records["id"] <= bodies.REST].sum()
    require(other <= 10 * VESSELS and model.measurements(merged) == 60 * VESSELS)
    assert other < VESSELS


@known("A reader takes each piece for a sensor of its own.")
def test_that_watch_counts_once_before_the_merge_too(pieces):
    its = model.Fuser().fuse({str(k): piece for k, piece in enumerate(pieces)}).during("all")
    require(59 < (watched_s := its.watched([9000], [9000])[0][0]) < 80)
    assert watched_s < 61


@pytest.mark.parametrize(
    "before_s",
    [0, pytest.param(2, marks=known("Each craft's first scan weighs a second, and so the rest."))],
)
def test_scattered_scans_weigh_their_five_seconds_if_they_precede_the_watchs_end(before_s):
    batches = [
        replace(batch_of(scan(s)), watch=Watch(START_T + s + before_s, 5, Disc(10_000, 9000, 4000)))
        for s in range(0, 300, 5)
    ]
    *_, fine = map(model.Learner().fold, batches[:40])
    parts, hint = [fine], model.Hint(scattered=True)
    for first in range(40, 45):  # As a craft does, the piece's first batch is weighed by its head.
        head, piece = model.Learner.resume(fine), model.Learner()
        head.fold(batches[first], hint)
        own = [replace(batches[first], seconds=head.weights), *batches[first + 5 :: 5]]
        parts.append([piece.fold(batch, hint) for batch in own][-1])
    share = model.totals(add(parts)).cells[0] / (VESSELS * 300)
    require(0.65 < share < 1.05)
    assert share > 0.95
