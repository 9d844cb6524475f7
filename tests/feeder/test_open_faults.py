"""What `feed` is known to get wrong. A result that is worse than today's raises `ValueError`."""

import pytest
from feeder.receivers import Feed
from feeder.test_ownership import lane_of_a_half_deaf_owner


def known(reason):
    return pytest.mark.xfail(reason=reason, raises=AssertionError, strict=True)


def within(value, least, most):
    if not least <= value <= most:
        raise ValueError(f"{value} is not within {least} to {most}")
    return value


@known("A neighbour cannot tell when, between two reviews, its owner went deaf.")
def test_a_lane_keeps_its_vessels_though_its_half_deaf_owner_is_seldom_reviewed(monkeypatch):
    def learn_of(feed, other):
        reviews.setdefault((other.name, other.now_s), other.news[-1] if other.news else None)
        if news := reviews.get((other.name, (other.now_s - 5) // 15 * 15)):
            feed.known[other.name] = news._replace(until_s=other.now_s)

    reviews = {}
    monkeypatch.setattr(Feed, "learn_of", learn_of)
    assert within(lane_of_a_half_deaf_owner(1, since_s=406), 0.95, 1.15) < 1.05
