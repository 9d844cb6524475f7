"""A discard takes all that its craft has measured until it hears, with what its feeds hold."""

import asyncio
import time
from contextlib import closing
from math import inf
from types import SimpleNamespace

import pytest
from calls import rows
from msgspec import msgpack

from wakemap.area import Area
from wakemap.batch import ONLY_COUNTED
from wakemap.feeder import ages, backlog
from wakemap.feeder.lookout import Lookout
from wakemap.feeder.parcel import encoded
from wakemap.node.host import kernel
from wakemap.node.writing import batches
from wakemap.node.writing.last_discard import LastDiscard
from wakemap.readers import Skipped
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


def test_after_a_reboot_that_loses_the_time_the_sensor_dates_it(machine):
    machine.hear()
    heard_t = machine.t
    machine.reboot(by_wall_s=-1e9)
    held = rows(2) | {"t": [heard_t - 5, heard_t + 5], "age_s": [910, 900], "track": [1, 1]}
    batch = batches.read(held, Area(), 200, machine.discard.age_s)
    assert batch.track.tolist() == [ONLY_COUNTED, 1]


@pytest.mark.parametrize("is_aboard", [True, False])
@pytest.mark.parametrize("later_rows", [0, 3])
def test_a_feeds_backlog_is_dated_though_no_clock_was_ever_right(
    machine, monkeypatch, tmp_path, is_aboard, later_rows
):
    """A feed on another machine has reached its craft once. Then both reboot."""
    boot, ahead_s = (ages.BOOT, 0) if is_aboard else (7, 5000)
    monkeypatch.setattr(time, "clock_gettime", lambda _: machine.uptime_s + ahead_s)

    def opened(boot):
        for module in ages, backlog:
            monkeypatch.setattr(module, "BOOT", boot)
        return closing(backlog.Backlog(tmp_path / "live-1.sqlite"))

    def record(spool, count):
        for _ in range(count):
            machine.uptime_s += 5
            row = machine.uptime_s, -4, 53.8, 1.0, 0.0, 367000000, True
            spool.spool(backlog.Entry(ages.stamp(), [row]))
            machine.uptime_s += 5

    def discarded(spool):
        lookout = Lookout(Area(), "x", None, Skipped())
        spool.plan(parcels := lookout.take(asyncio.run(spool.read()), [], True), [])
        bodies = [msgpack.decode(encoded(parcel.to_send())) for parcel in parcels]
        read = [batches.read(body, Area(), 200, machine.discard.age_s) for body in bodies]
        return [track == ONLY_COUNTED for batch in read for track in batch.track]

    with opened(boot) as spool:
        if not is_aboard:
            record(spool, 1)
            assert discarded(spool) == [False]
        record(spool, 4)
        machine.hear()
        record(spool, later_rows)
    machine.uptime_s = 20.0
    machine.reboot(by_wall_s=-1e9)
    with opened(boot + 1) as spool:
        spool.resume()
        assert discarded(spool) == [True] * 4 + [False] * later_rows
