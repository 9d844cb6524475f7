"""What a file's rows stand for, where a vessel goes unheard for some minutes."""

import numpy as np
import pytest

from wakemap.batch import Batch
from wakemap.feeder import watches

T = np.arange(0, 3600, 60.0)
GAP = (T % 600 > 0) & (T % 600 < 360)


def stated_s(sailed_s, others_go_on=True):
    """Of vessel 1, which is unheard for six minutes in ten. Vessel 2 reports each minute."""
    t = np.r_[T[~GAP], T if others_go_on else T[~GAP]]
    track = np.where(np.arange(len(t)) < np.count_nonzero(~GAP), 1, 2)
    x = 5 * np.where(track == 1, sailed_s(t), t)
    rows = Batch(t, x, 100.0 * track, np.full(len(t), 5.0), 0 * t, track)[t.argsort(kind="stable")]
    return sum(its.seconds[its.track == 1].sum() for its, _ in watches.replayed(rows, rows[:0]))


def test_one_that_has_sailed_on_stands_for_all_that_time():
    assert stated_s(lambda t: t) == pytest.approx(3600, rel=0.02)


def test_one_that_lay_at_its_berth_does_not_and_nor_does_one_whose_sensor_was_off():
    assert stated_s(lambda t: t - 300 * np.ceil(t / 600)) == pytest.approx(1800, rel=0.02)
    assert stated_s(lambda t: t, others_go_on=False) == pytest.approx(1800, rel=0.02)
