"""The rates that docs/accuracy.md states for near ties, on a few seeds each."""

import near_ties
import numpy as np
import pytest

pytestmark = pytest.mark.long


def test_estuaries_fed_a_day_at_a_time_have_few_whole_and_lasting_patterns():
    kept, counts, scores = zip(*map(near_ties.day_by_day, (100, 101, 102, 103, 109)), strict=True)
    assert max(counts) <= 50
    assert min(min(score.stays, score.sails) for score in scores) > 0.5
    assert max(score.apart for score in scores) < 0.03
    second_night = np.array(kept)[:, 1]
    assert np.count_nonzero(second_night <= 0.8) <= 1
    assert second_night.mean() > 0.85


def test_most_rows_stay_together_if_their_batches_come_in_another_order():
    shares = list(map(near_ties.in_another_order, range(4)))
    assert np.mean(shares) > 0.8  # An estuary has 0.89, with a deviation of 0.07.
    assert min(shares) > 0.65


def test_twelve_crossing_lanes_that_are_replaced_in_turn_are_nearly_always_twelve():
    counts = np.array(list(map(near_ties.twelve_lanes, (1, 2, 3))))
    assert np.mean(counts == 12) > 0.7
    assert np.isin(counts, (12, 13)).mean() > 0.85
    assert 11 <= counts.min() <= counts.max() <= 14
