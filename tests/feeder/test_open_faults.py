"""What `feed` is known to get wrong. A result that is worse than today's raises `ValueError`."""

import numpy as np
import pytest
from feeder.receivers import Feed
from feeder.test_ownership import ROWS, everything, lane_of_a_half_deaf_owner, late, times, together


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


@known("A neighbour cannot tell when, between two reviews, its owner went deaf.")
def test_a_lane_keeps_its_vessels_though_its_half_deaf_owner_is_seldom_reviewed(monkeypatch):
    def learn_of(feed, other):
        reviews.setdefault((other.name, other.now_s), other.news[-1] if other.news else None)
        if news := reviews.get((other.name, (other.now_s - 5) // 15 * 15)):
            feed.known[other.name] = news._replace(until_s=other.now_s)

    reviews = {}
    monkeypatch.setattr(Feed, "learn_of", learn_of)
    assert within(lane_of_a_half_deaf_owner(1, since_s=406), 0.95, 1.15) < 1.05
