"""What a fleet keeps levels off, however often its craft boot. See also benchmarks/years.py."""

import pytest

from wakemap.lab.dst.flights import Flights
from wakemap.lab.dst.toy import CODEC
from wakemap.lab.dst.years import BOOTS_A_DAY, Year
from wakemap.replication import Limits

SMALL_WINDOW = CODEC.window // 16
"""Three boots, and two in a page."""


def early_and_late(days):
    """With limits that a day reaches."""
    life = Year(6, seed=1, window=SMALL_WINDOW, limits=Limits(pieces=32, unshelved_bytes=2000))
    for _ in range(2):
        life.day()
    early = life.sizes()
    for _ in range(2 * days):
        life.day()
    return early, life.sizes()


def grown(early, late):
    return {what: (early[what], n) for what, n in late.items() if n > 1.1 * early[what]}


@pytest.mark.long
@pytest.mark.parametrize("days", [1, pytest.param(8, marks=pytest.mark.long)])
def test_versions_tokens_memory_and_disks_level_off(days):
    """Only the lists of boots grow, and the pieces that await the craft that is gone."""
    early, late = early_and_late(days)
    assert late["entries in a token"] == 7
    boots = 6 * BOOTS_A_DAY * 2 * days
    assert late.pop("bytes of pages") - early["bytes of pages"] < 40 * boots
    pieces = late.pop("pieces") - early["pieces"]
    assert pieces <= 2 * boots
    assert late.pop("bytes of memory") - 1.1 * early["bytes of memory"] < 200 * pieces
    assert not grown(early, late)


@pytest.mark.long
@pytest.mark.parametrize(("size", "neighbours"), [(8, 0), (16, 12)])
def test_a_fleet_with_a_quarter_always_off_agrees_and_loses_nothing(size, neighbours):
    life = Flights(size, off_s=40, seed=1, neighbours=neighbours)
    while life.counts["flights"] < 24:
        life.fly_a_round()
    life.end()
