"""What a fleet keeps levels off, however often its craft boot. `benchmarks/years.py` runs a year."""

from copy import copy
from dataclasses import replace

import pytest
from replication.script import LINKS, Script

from wakemap.lab.dst.flights import Flights
from wakemap.lab.dst.toy import CODEC
from wakemap.lab.dst.years import Year
from wakemap.replication.state import cold, heads

SMALL_WINDOW = CODEC.window // 16
"""Three boots, and two in a page."""


@pytest.mark.parametrize("days", [1, pytest.param(8, marks=pytest.mark.long)])
def test_versions_tokens_memory_and_disks_level_off(days, monkeypatch):
    """With limits that a day reaches, in place of two years."""
    monkeypatch.setattr(cold, "MOST_PIECES", 32)
    for module in cold, heads:
        monkeypatch.setattr(module, "MOST_PAGES", 8)
    life = Year(6, seed=1, window=SMALL_WINDOW)
    for _ in range(2):
        life.day()
    early = life.sizes()
    for _ in range(2 * days):
        life.day()
    late = life.sizes()
    assert late["entries in a token"] == 7
    assert not {what: (early[what], n) for what, n in late.items() if n > 1.1 * early[what]}


@pytest.mark.long
@LINKS
@pytest.mark.parametrize("back", ["a craft that was off", "an image of the origin"])
def test_what_comes_back_after_more_boots_than_most_craft_remember(in_range, back):
    s = Script(17, in_range, codec=replace(CODEC, window=SMALL_WINDOW))
    image, reader, off = s.copies()[s.origin], s.read(s.origin), s.others[0]
    s.stop(off)
    s.fly(flights=2 * cold.NEWEST_PAGES + 10, batches=1)
    saved = s.counted(s.origin)
    if back == "an image of the origin":
        s.partition([s.origin, off, s.others[1]])
        s.lose_disks(s.others[1])
        s.put_back({s.origin: image}, as_images=True)
        s.boot(off)
        s.fresh()
        saved += 1
    s.boot(off)
    s.end(batches=saved)
    assert s.decide(s.feed, 1) == "saved"
    for host in s.hosts:
        assert any(s.read(host, copy(reader)) for _ in range(10))


@pytest.mark.long
@pytest.mark.parametrize(("size", "neighbours"), [(8, 0), (16, 12)])
def test_a_fleet_with_a_quarter_always_off_agrees_and_loses_nothing(size, neighbours):
    life = Flights(size, off_s=40, seed=1, neighbours=neighbours)
    while life.counts["flights"] < 24:
        life.fly_a_round()
    life.end()
