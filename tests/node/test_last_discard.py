"""A discard takes all that its craft has measured until it hears, with what its feeds hold."""

import time
from math import inf
from types import SimpleNamespace

import pytest
from calls import rows

from wakemap.area import Area
from wakemap.batch import ONLY_COUNTED
from wakemap.node import kernel
from wakemap.node.api import batches
from wakemap.node.last_discard import LastDiscard
from wakemap.roster import Roster


class Machine:
    def __init__(self, monkeypatch):
        self.disk, self.uptime_s, self.t, self._patch = {}, 100.0, 1.7e9, monkeypatch.setattr
        self.craft = SimpleNamespace(me=0, ready=True, roster=Roster(1, ("a",)))
        monkeypatch.setattr(kernel, "uptime", lambda: self.uptime_s)
        monkeypatch.setattr(time, "time", lambda: self.t)
        self.start()

    def reboot(self, by_wall_s):
        self._patch(kernel, "BOOT", kernel.BOOT + 1)
        self.t += by_wall_s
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


@pytest.mark.parametrize(("by_wall_s", "age_s"), [(900, 900), (50, inf), (-1e9, inf)])
def test_after_a_reboot_the_wall_clock_dates_it_unless_that_has_gone_back(
    machine, by_wall_s, age_s
):
    machine.hear()
    machine.reboot(by_wall_s)
    assert machine.age_after(0) == age_s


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


_NO_CLOCK = pytest.mark.xfail(reason="no clock is left", raises=AssertionError, strict=True)


@pytest.mark.parametrize("sensor_lost_s", [0, pytest.param(1e9, marks=_NO_CLOCK)])
def test_after_a_reboot_that_loses_the_time_the_sensor_dates_it(machine, sensor_lost_s):
    machine.hear()
    heard_t = machine.t - sensor_lost_s
    machine.reboot(by_wall_s=-1e9)
    backlog = rows(2) | {"t": [heard_t - 5, heard_t + 5], "age_s": [910, 900], "track": [1, 1]}
    batch = batches.read(backlog, Area(), 200, machine.discard.age_s)
    if batch.track[1] == ONLY_COUNTED:
        pytest.fail("a later row was discarded")
    assert batch.track[0] == ONLY_COUNTED
