"""A discard takes all that its craft has measured until it hears, with what its feeds hold."""

from math import inf
from types import SimpleNamespace

import pytest

from wakemap.node import kernel
from wakemap.node.last_discard import LastDiscard
from wakemap.roster import Roster


class Machine:
    def __init__(self, monkeypatch):
        self.disk, self.uptime_s = {}, 100.0
        self.craft = SimpleNamespace(me=0, ready=True, roster=Roster(1, ("a",)))
        monkeypatch.setattr(kernel, "uptime", lambda: self.uptime_s)
        self.start()

    def start(self, copied=False):
        self.craft.ready = not copied
        records = {} if copied else dict(self.disk)
        self.discard = LastDiscard(self.craft, records, self.disk.__setitem__)
        self.discard.note()

    def hear(self, generation=1, by_command=False):
        self.craft.roster = Roster(2, ("a",), discards={"a": generation})
        self.discard.note(by_command)

    def age_after(self, seconds):
        self.uptime_s += seconds
        return self.discard.age_s()


@pytest.fixture
def machine(monkeypatch):
    return Machine(monkeypatch)


def test_each_discard_is_dated_as_it_is_heard_and_that_outlasts_a_restart(machine):
    assert machine.age_after(5) == inf
    for generation in 1, 2:
        machine.hear(generation)
        assert machine.age_after(5) == 5
        machine.start()
        assert machine.age_after(5) == 10


def test_one_that_a_craft_finds_in_its_bundle_is_heard_at_that_boot(machine):
    machine.craft.roster = Roster(2, ("a",), discards={"a": 1})
    machine.start()
    assert machine.age_after(5) == 5


def test_an_old_discard_takes_no_backlog_of_a_later_power_cut(machine, monkeypatch):
    machine.hear()
    monkeypatch.setattr(kernel, "BOOT", kernel.BOOT + 1)
    machine.start()
    assert machine.age_after(5) == inf


@pytest.mark.parametrize("restarts", [0, 1])
def test_nor_is_it_news_to_a_craft_whose_disk_was_put_back(machine, restarts):
    machine.start(copied=True)
    for _ in range(restarts):
        machine.discard = LastDiscard(machine.craft, dict(machine.disk), machine.disk.__setitem__)
    machine.hear()
    machine.craft.ready = True
    assert machine.age_after(5) == inf
    machine.hear(2)
    assert machine.age_after(5) == 5


def test_the_command_itself_dates_it_while_the_craft_catches_up(machine):
    machine.start(copied=True)
    machine.hear(by_command=True)
    assert machine.age_after(5) == 5


@pytest.mark.xfail(reason="no clock spans the reboot: see journal/late-discards.md", strict=True)
def test_a_discard_takes_a_backlog_that_outlasts_a_reboot(machine, monkeypatch):
    machine.hear()
    monkeypatch.setattr(kernel, "BOOT", kernel.BOOT + 1)
    machine.start()
    assert machine.age_after(5) < inf
