"""Simulated discards, in which each row is checked against its command."""

import re

import pytest
from open_bugs import known, require

from wakemap.lab.dst.checker import Stall, Violation
from wakemap.lab.dst.discards import Discards
from wakemap.node.writing.received import Received
from wakemap.node.writing.sparing import Sparing

pytestmark = pytest.mark.long
SEEDS = range(30)


@pytest.mark.parametrize("seed", SEEDS)
def test_a_discard_takes_the_rows_from_before_it_and_no_others(seed):
    Discards(seed).run()


@pytest.mark.parametrize(
    ("part", "name", "broken", "verdict"),
    [
        (Received, "since", lambda received, _: received.batch, "has escaped"),
        (Sparing, "ask", lambda *_: None, "was taken"),
        (Sparing, "_follows", lambda *_: True, "has escaped"),
    ],
)
def test_the_checker_finds_a_broken_rule(monkeypatch, part, name, broken, verdict):
    monkeypatch.setattr(part, name, broken)
    with pytest.raises(Violation, match=verdict):
        for seed in SEEDS:
            Discards(seed).run()


@known("an image takes an earlier `--late` discard for news, until the later one returns")
def test_an_image_that_hears_two_discards_again_keeps_the_rows_from_after_both():
    discards, taken = Discards(140), []
    rows = discards.fleet.checker.rows
    try:
        discards.run()
    except Stall as stall:
        require(found := re.search(r"row (\d+) was taken", str(stall)))
        taken.append(batch := int(found[1]))
        rows[batch].measured_at = 0.0  # With this one excused, no other row may be wrong.
        discards.fleet.settle()
    assert not taken
