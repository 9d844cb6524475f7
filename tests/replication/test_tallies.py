"""A saved batch stays in its day, on enough disks for two more to fail."""

from dataclasses import replace
from functools import partial
from random import Random

import pytest
from msgspec import msgpack, structs

from wakemap.history import drafts
from wakemap.lab.dst import days, toy
from wakemap.lab.dst.fleet import Fleet
from wakemap.lab.dst.storm import attempt
from wakemap.replication import HEIRS, LIMITS, wire
from wakemap.replication.saving.bequest import LAST

LINKS = pytest.mark.parametrize("in_range", [None, lambda a, b: True], ids=["direct", "radio"])


class Days(Fleet):
    def __init__(self, in_range=None, format_=9):
        self.calendar, self._format = days.Calendar(Random(0)), format_
        codec = replace(toy.CODEC, drafts=drafts.CODEC)
        kind, limits = partial(days.Tallying, self.calendar), replace(LIMITS, unshelved_bytes=0)
        super().__init__(6, in_range=in_range, kind=kind, codec=codec, limits=limits)
        self.origin = self.hosts[0]
        self.settle()

    def _provision(self, craft):
        self.roster = structs.replace(self.roster, format=self._format)
        return super()._provision(craft)

    def sail(self, batches=3, then_s=0.0):
        for _ in range(batches):
            self.save(self.origin, within_s=10)
        self.clock.run(then_s)

    def holders(self):
        return [host for host in self.serving if any(days.served(host))]

    def lose(self, *hosts):
        for host in hosts:
            self.wipe(host)
        for host in hosts:
            self.boot(host)

    def check(self, within_s=60):
        self.settle(60)
        self.clock.run_until(lambda: not days.shortfall(self, self.calendar), within_s)
        assert (days.shortfall(self, self.calendar), self.checker.bad_disks <= 2) == ("", True)
        self.checker.renew()


@LINKS
def test_days_outlast_the_loss_of_every_disk_two_at_a_time(in_range):
    fleet = Days(in_range)
    fleet.sail(then_s=20)
    fleet.sail()
    for first in 0, 2, 4:
        fleet.lose(*fleet.hosts[first : first + 2])
        fleet.check()


def test_the_open_day_of_an_idle_craft_gets_new_keepers():
    fleet = Days()
    fleet.sail()
    fleet.lose(*[host for host in fleet.holders() if host is not fleet.origin][:2])
    fleet.check()


@LINKS
def test_a_retired_craft_takes_no_day_along(in_range):
    fleet = Days(in_range)
    fleet.sail(then_s=20)
    fleet.sail()
    fleet.retire(0, fleet.hosts[1])
    assert fleet.clock.run_until(lambda: fleet.heirs(fleet.origin) >= HEIRS, 60)
    fleet.sell(fleet.origin)
    fleet.check()


def test_both_histories_of_an_image_stay_in_their_day_when_it_is_then_lost():
    fleet = Days()
    fleet.sail()
    image = fleet.backup(fleet.origin)
    fleet.partition(fleet.hosts[:3])
    fleet.sail()
    fleet.restore(fleet.origin, image)
    fleet.partition(fleet.hosts[1:3])
    fleet.sensors[0].feed_churn = 1.0
    fleet.boot(fleet.origin)
    fleet.clock.run(3)
    fleet.sail()
    fleet.lose(fleet.origin)
    fleet.mend()
    fleet.check()


def test_a_full_disk_serves_its_day_without_the_batch_that_it_cannot_save():
    fleet = Days()
    fleet.sail()
    saved = {*days.served(fleet.origin)}
    fleet.origin.disk_full = True
    fleet.sensors[0].submit()
    fleet.clock.run(1)
    assert fleet.checker.folded != fleet.checker.shown
    assert {*days.served(fleet.origin)} == saved != set()


def test_tallies_that_a_shelf_has_lost_are_fetched_again():
    fleet = Days()
    fleet.sail(then_s=20)
    fleet.sail(then_s=5)
    assert (sealed := fleet.origin.disk.cold("d"))
    fleet.origin.disk.shelf = {}
    assert fleet.clock.run_until(lambda: fleet.origin.disk.cold("d") == sealed, 30)


def test_a_fleet_of_format_8_sends_no_tally_until_its_upgrade():
    fleet, sent = Days(format_=8), []
    fleet.network.drops = lambda source, target, message: sent.append(message)
    fleet.sail(then_s=20)
    fleet.sail(then_s=5)
    assert fleet.holders() == [fleet.origin]
    assert not any(isinstance(message, wire.Deposit) for message in sent)
    assert not any(fleet.origin.craft.face.dates(0, 0).values())
    fleet._change_roster(format=9)
    fleet.announce_roster(fleet.hosts[3])
    fleet.check()


def test_a_boot_tells_every_craft_the_days_of_its_batches():
    fleet = Days()
    for _ in range(3):
        fleet.sail(8, then_s=20)
    days.check_dates(fleet, fleet.calendar)
    (dates,) = fleet.hosts[3].craft.face.dates(0, 0).values()
    assert (dates[0][0], dates[-1][1:]) == (1, (days.FIRST_DAY + 2,) * 2)


def test_what_both_formats_compare_or_sum_up_has_the_bytes_of_format_8():
    fleet = Days(format_=8)
    fleet.sail(1)
    (head,) = fleet.origin.craft.face.summaries.values()
    ((_, (link,), *_), *_) = msgpack.decode(toy.CODEC.whole(head).data)
    assert (len(link), LAST.hex()) == (9, "94c0c090c0")


@LINKS
def test_a_station_gives_a_tally_to_three_craft(in_range):
    fleet = Days(in_range)
    fleet.announce_roster(station := fleet.add(is_station=True))
    fleet.settle()
    station.step(lambda core: core.tallies.keep(0, b"a day"))
    assert fleet.clock.run_until(lambda: not station.craft.tallies.short(), 30)
    assert sum(bool(host.disk.cold("d")) for host in fleet.hosts if host is not station) >= HEIRS


def test_a_day_is_not_lost_with_the_shelf_while_its_save_waits():
    fleet = Days()
    fleet.sail(then_s=20)
    fleet.network.drops = lambda source, target, message: isinstance(
        message, wire.Append | wire.Keep
    )
    fleet.sensors[0].submit()
    fleet.clock.run(3)
    fleet.origin.disk.shelf, fleet.network.drops = {}, None
    fleet.check()


@pytest.mark.long
@pytest.mark.parametrize(("seed", "has_days"), [(227050, False), (261028, True)])
def test_more_retired_craft_than_an_heir_has_places_for_all_hand_over(seed, has_days):
    assert attempt(seed, has_days=has_days)[0] is None
