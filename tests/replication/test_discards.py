"""Simulated discards, in which each row is checked against its command."""

import pytest

from wakemap.lab.dst.checker import Violation
from wakemap.lab.dst.discards import Discards
from wakemap.node.writing.generations import Dating
from wakemap.node.writing.received import Known, Received
from wakemap.replication.saving.amnesia import Amnesia
from wakemap.roster import Confirmation

pytestmark = pytest.mark.long
SEEDS = range(30)


@pytest.mark.parametrize("seed", SEEDS)
def test_a_discard_takes_the_rows_from_before_it_and_no_others(seed):
    Discards(seed).run()


@pytest.mark.parametrize("seed", SEEDS[:20])
def test_so_it_does_for_sensors_that_state_nothing(seed):
    Discards(seed, are_plain=True).run()


def unless_it_knows_of_a_discard(amnesia, tick=Amnesia.tick):
    """As if a fleet could tell that it has never had one."""
    amnesia.may_have_forgotten &= amnesia._members.roster.last_generation > 0
    tick(amnesia)


@pytest.mark.parametrize(
    ("part", "name", "broken", "verdict"),
    [
        (Confirmation, "covers", lambda *_: False, "has escaped"),
        (Dating, "is_assumed", False, "its reply assumed nothing"),
        (Dating, "is_doubtful", False, "was taken"),
        (Amnesia, "tick", Amnesia.on_command, "was taken|has escaped"),
        (Amnesia, "tick", unless_it_knows_of_a_discard, "was taken"),
    ],
)
def test_for_those_the_checker_finds_a_broken_rule(monkeypatch, part, name, broken, verdict):
    monkeypatch.setattr(part, name, broken)
    with pytest.raises(Violation, match=verdict):
        for seed in SEEDS:
            Discards(seed, are_plain=True).run()


@pytest.mark.parametrize(
    ("part", "name", "broken", "verdict"),
    [
        (Received, "since", lambda received, _: received.batch, "has escaped"),
        (Known, "follows", lambda *_: True, "has escaped"),
        (Known, "follows", lambda *_: False, "was taken"),
        (Known, "generation_of", lambda *_: 0, "was taken"),
    ],
)
def test_the_checker_finds_a_broken_rule(monkeypatch, part, name, broken, verdict):
    monkeypatch.setattr(part, name, broken)
    with pytest.raises(Violation, match=verdict):
        for seed in SEEDS:
            Discards(seed).run()


@pytest.mark.parametrize("first", range(0, 100, 20))
def test_heirs_take_no_good_call_of_a_craft_that_could_tell_them_that_it_had_heard(first):
    for seed in range(first, first + 20):
        Discards(seed, are_plain=True).run(rounds=0)
