from dataclasses import replace

import numpy as np
import pytest

from wakemap import model
from wakemap.batch import Batch, Disc, Polygon, Squares, Watch
from wakemap.node.storage.batch_log import BatchLog, Packed

ROWS = Batch(1.7e9 + np.arange(3.0), *np.arange(12.0).reshape(4, 3))
WATERS = Disc(1.0, 2.0, 900.0), Polygon((0.0, 9e2, 0.0), (0.0, 0.0, 9e2)), Squares((0, 1), (0, 0))
BATCHES = [
    ROWS,
    replace(ROWS, track=np.array([7, -(1 << 63), 1 << 62])),
    replace(ROWS, age_s=np.arange(3.0), arrived_t=1.7e9),
    replace(ROWS, seconds=np.ones(3)),
    *(replace(ROWS, watch=Watch(1.7e9 + 3, 3.0, water, "radar")) for water in WATERS),
    Batch.empty(Watch(1.7e9 + 9, 6.0, WATERS[2], ais=True, age_s=0.5), 1.7e9),
    ROWS[:0],
]


@pytest.mark.parametrize("batch", BATCHES)
def test_a_logged_batch_keeps_all_that_it_said(batch):
    back = Packed.of(batch).batch()
    np.testing.assert_equal(back.columns(), batch.columns())
    assert (back.watch, back.arrived_t) == (batch.watch, batch.arrived_t)


def test_a_log_replays_batches_without_rows():
    log, learner, fine = BatchLog({}, lambda key, value: None), model.Learner(), b""
    log.checkpoint(learner, fine)
    for batch in reversed(BATCHES):
        log.append(fine, Packed.of(batch), model.Hint())
        fine = learner.fold(batch)
        assert model.patch(b"", model.diff(b"", model.publish(b"", fine)))
    assert log.replay(fine).state() == learner.state()
