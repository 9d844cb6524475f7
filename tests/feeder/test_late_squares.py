"""A feed sends the seconds of some squares late, and a craft counts them all."""

import pytest
from readers.sentences import T

from wakemap import model
from wakemap.batch import Batch, Squares, Watch
from wakemap.model.publish import body as bodies


def test_seconds_that_were_stated_of_other_squares_fill_a_gap_in_full():
    own, shared, learner = Squares((5,), (5,)), Squares((9,), (9,)), model.Learner()
    for water, start, end in (own, 0, 68), (shared, 0, 2), (shared, 31, 68), (shared, 2, 30):
        body = learner.fold(Batch.empty(Watch(T + end, end - start, water, "ais", True)))
    stays = bodies.watched(body).table
    assert stays["seconds"][stays["x"] > 9000].sum() == pytest.approx(67, abs=1)
