"""What `feed` is known to get wrong. A result that is worse than today's raises `ValueError`."""

import asyncio

import numpy as np
import pytest
from feeder.test_no_row_lost import target
from feeder.test_ownership import ROWS, everything, late, times, together

from wakemap.readers import FileOptions
from wakemap.readers.live import LiveSource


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


@known("A feed that has never met a craft is taken to be of any fleet.")
def test_a_radar_serves_a_second_fleet_before_the_first_feed_has_met_its_own():
    async def targets():
        options = FileOptions(radar_at=(-4, 53.8))
        one, other = (LiveSource("udp://239.192.0.9:10178", options, [], False) for _ in "ab")
        other.fleet = "b"
        async with (
            one.receiving(["http://127.0.0.1:1"], "a"),
            other.receiving(["http://127.0.0.1:2"], "b"),
        ):
            for source in one, other:
                source.datagram_received(target(1), ("127.0.0.1", 1))
            return len(one.take()) + len(other.take())

    assert within(asyncio.run(targets()), 1, 2) == 2
