"""What `feed` is known to get wrong. A result that is worse than today's raises `ValueError`."""

import numpy as np
import pytest
from feeder.test_ownership import ROWS, everything, late, times, together


def known(reason):
    return pytest.mark.xfail(reason=reason, raises=AssertionError, strict=True)


def within(value, least, most):
    if not least <= value <= most:
        raise ValueError(f"{value} is not within {least} to {most}")
    return value


@known("Its new owner sends what the old one has not yet vouched for.")
def test_a_square_that_changes_hands_doubles_no_report():
    sent = together([everything] * 2, lambda feed, now_s: now_s < 100 if feed else now_s > 400)
    assert within(sum(len(times(spans)) for spans in sent) / len(ROWS), 1, 1.15) == 1


@known("An owner vouches for a square, and not for each report.")
def test_a_report_that_only_a_neighbour_heard_is_sent():
    rng = np.random.default_rng(0)
    first, second = together([lambda rows: rng.random(len(rows)) < 0.9, everything], late(200))
    share = np.isin(ROWS.t[ROWS.t > 200], times(first) + times(second)).mean()
    assert within(share, 0.9, 1) == 1
