"""The rounded copy of the open day that keepers hold, and the choice among a fork's tallies."""

from contextlib import suppress
from dataclasses import replace
from itertools import permutations
from random import Random

import numpy as np
import pytest
from history.lanes import AN_HOUR, GRID, MONDAY, scans
from history.test_days import LINE, Craft, ask  # noqa: F401
from msgspec import structs

from wakemap.history import cover, drafts, tally
from wakemap.history.tally import Label, Run, Scope

NOON = GRID.start(MONDAY) + 12 * 3600
GRAINS = pytest.mark.parametrize("is_coarse", [False, True], ids=["direct", "radio"])


class Given:
    grid = GRID

    def __init__(self, tallies):
        self.tallies = lambda: tallies


@GRAINS
def test_a_keeper_follows_a_draft_through_boots_and_days(is_coarse):
    craft, kept = Craft(is_coarse=is_coarse), b""
    for number, batch in enumerate(scans(NOON + 11.5 * 3600, 24, 120)):
        if number % 7 == 6:
            craft.boot()
        kept = drafts.patch(kept, drafts.diff(kept, craft.fold([batch]).draft))
        assert kept == craft.draft == drafts.patch(b"", drafts.diff(b"", kept))
    assert len(craft.sealed) == 1


def test_a_scan_changes_a_few_bytes_of_a_draft_on_a_radio():
    craft, sizes = Craft(is_coarse=True).fold(scans(NOON, 60, 60)), []
    for batch in scans(NOON + 3600, 60, 1):
        old = craft.draft
        sizes.append(len(change := drafts.diff(old, craft.fold([batch]).draft)))
    assert (np.mean(sizes) < 12, drafts.patch(b"", change)) == (True, None)


@GRAINS
def test_a_keepers_draft_gives_the_day(ask, is_coarse):  # noqa: F811
    day = ask(
        LINE, Given(drafts.tallies(Craft(is_coarse=is_coarse).fold(scans(NOON, 60, 30)).draft))
    )
    assert (day["hours"], day["rightward"]) == pytest.approx((0.5, AN_HOUR), rel=0.07)


@GRAINS
def test_both_histories_of_a_fork_count_once(ask, is_coarse):  # noqa: F811
    first, second = Craft(is_coarse=is_coarse), Craft(is_coarse=is_coarse)
    first.fold(scans(NOON, 30, 60)).fold(scans(NOON + 1800, 30, 60))
    second.fold(scans(NOON, 30, 60)).boot()
    second.fold(scans(NOON + 3600, 15, 60))
    day = ask(LINE, first, Given(drafts.parts(second.draft)))
    assert (day["hours"], day["rightward"]) == pytest.approx((1.25, AN_HOUR), rel=0.07)


def test_a_day_outlasts_the_loss_of_the_learners_log(ask):  # noqa: F811
    craft = Craft().fold(scans(NOON, 60, 30))
    craft.ledger = {key: its for key, its in craft.ledger.items() if not key.startswith("model/")}
    craft.boot()
    day = ask(LINE, craft.fold(scans(NOON + 1800, 30, 30)))
    assert (day["hours"], day["rightward"]) == pytest.approx((0.75, AN_HOUR), rel=0.07)


def test_a_fault_of_the_recorder_costs_no_earlier_batch(ask, monkeypatch):  # noqa: F811
    craft = Craft().fold(scans(NOON, 60, 30))
    monkeypatch.setattr("wakemap.history.open_tally.OpenTally.add", None)
    assert ask(LINE, craft.fold(scans(NOON + 1800, 1, 30)))["hours"] == pytest.approx(0.5)


def test_a_batch_of_many_days_is_sealed_alone_also_after_a_boot():
    craft, (batch,) = Craft().fold(scans(NOON, 3)), scans(NOON + 30, 1)
    small = len(craft.draft)
    craft.fold([replace(batch, watch=structs.replace(batch.watch, seconds=6 * 86_400))]).boot()
    alone, rest = (tally.decode(its).label for its in craft.fold(scans(NOON + 40, 1)).tallies())
    assert (tally.count(alone.calls), tally.count(rest.calls)) == (1, 4)
    assert len(craft.draft) < 2.5 * small


def test_any_bytes_are_a_change_or_are_refused():
    old, random = (craft := Craft().fold(scans(NOON, 3))).draft, Random(1)
    new = craft.fold(scans(NOON + 30, 1)).draft
    for _ in range(600):
        change = bytearray(drafts.diff(random.choice([old, b""]), new))
        change[random.randrange(len(change))] = random.randrange(256)
        with suppress(ValueError):
            drafts.parts(drafts.patch(old, bytes(change)))


def test_a_cover_takes_the_smaller_history_if_only_the_larger_has_its_parts():
    def label(*runs):
        return Label(0, 0, Scope(0, 0, 0, 0, 0), runs, runs, 0, {})

    base, more, boot = Run(1, 1, 1, 50), Run(1, 1, 1, 60), Run(2, 1, 1, 30)
    found = {"first": label(more), "second": label(base, boot), "base": label(base)}
    assert cover.counted(found) == {"second"}
    for order in permutations((found | {"boot": label(boot)}).items()):
        assert cover.counted(dict(order)) == {"first", "boot"}
