"""What a fleet keeps levels off, however often its craft boot. `benchmarks/years.py` runs a year."""

import pytest

from wakemap.lab.dst.flights import Flights
from wakemap.lab.dst.years import Year


@pytest.mark.parametrize("days", [4, pytest.param(30, marks=pytest.mark.long)])
def test_versions_tokens_memory_and_disks_level_off(days):
    life, sizes = Year(6, seed=1), []
    for _ in range(2):
        for _ in range(days):
            life.day()
        sizes.append(life.sizes())
    assert sizes[1]["entries in a token"] == 7
    assert not {what: n for what, n in sizes[1].items() if n > 1.1 * sizes[0][what]}, sizes


@pytest.mark.long
@pytest.mark.parametrize(("size", "neighbours"), [(8, 0), (16, 12)])
def test_a_fleet_with_a_quarter_always_off_agrees_and_loses_nothing(size, neighbours):
    life = Flights(size, off_s=40, seed=1, neighbours=neighbours)
    while life.counts["flights"] < 24:
        life.fly_a_round()
    life.end()
