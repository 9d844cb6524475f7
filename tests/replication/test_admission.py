"""When a craft that was added to a running fleet may keep batches."""

from dataclasses import replace

import pytest
from replication.script import Script

from wakemap.lab.dst.fleet import Fleet
from wakemap.replication import ROSTER_KEY, wire
from wakemap.replication.state.replica import Replica


def add_on_an_island(s, island, count=2):
    """The new craft meet only the island, which is cut off from the rest."""
    added = [s.add() for _ in range(count)]
    s.partition([*island, *added])
    s.wait(8)
    return added


def offer_a_batch(s):
    """Whether the origin saves it within a few seconds."""
    sensor = s.sensors[s.origin.me]
    batch = sensor.submit()
    return s.clock.run_until(lambda: batch in sensor.saved_at, 8)


def saved_with_admitted_craft_and_wiped(s):
    added = [s.add(), s.add()]
    s.settle()
    s.wait(2)
    s.partition([s.origin, *added])
    s.wait(4)
    assert offer_a_batch(s)
    s.wipe(s.origin)
    s.partition(added)
    return added


@pytest.mark.parametrize("witnesses", [0, 1])
def test_no_batch_is_kept_by_craft_that_a_lost_disk_would_not_await(witnesses):
    s = Script(6)
    island = [s.origin, *s.others[:witnesses]]
    added = add_on_an_island(s, island, 3)
    offer_a_batch(s)
    for host in island:
        s.wipe(host)
    s.partition(added)
    for host in island:
        s.boot(host)
    assert s.ready(s.origin, 15)
    s.end(batches=2)


def test_admitted_craft_keep_for_an_island_and_are_awaited_after_a_lost_disk():
    s = Script(6)
    saved_with_admitted_craft_and_wiped(s)
    s.boot(s.origin)
    assert not s.ready(s.origin, 10)
    assert s.origin.craft.face.waiting_for() == ["craft-006", "craft-007"]
    s.end(batches=2)


def test_a_lost_disk_awaits_a_roster_that_the_others_tell_of():
    s = Script(6)
    added = saved_with_admitted_craft_and_wiped(s)
    late, offer = {ROSTER_KEY, *(host.me for host in added)}, Replica.offer_whole
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(Replica, "offer_whole", lambda r, whole: whole.key in late or offer(r, whole))
        s.boot(s.origin)
        assert not s.ready(s.origin, 10)
    s.end(batches=2)


def test_a_roster_that_is_not_on_disk_admits_nobody():
    s = Script(5)
    founders = [*s.keepers, *s.others]
    for host in founders:
        host.disk_full = True
    added = [s.add(), s.add()]
    s.wait(5)
    s.partition([s.origin, *added])
    offer_a_batch(s)
    s.stop(*s.hosts)
    for host in founders:
        host.disk_full = False
    s.partition(added)
    s.lose_disks(s.origin)
    s.start(*s.hosts)
    s.ready(s.origin, 15)
    s.end(batches=2)


def test_an_added_craft_whose_first_words_are_lost_is_still_found():
    s = Script(6)
    added = s.add()
    s.network.drops = lambda source, _, message: (
        source == added.address and isinstance(message, wire.Push)
    )
    s.wait(5)
    s.mend()
    s.wait(8)
    s.on_island([added, s.keepers[0]])


def test_a_fleet_of_three_replaces_a_sunk_craft():
    s = Script(3)
    s.destroy(sunk := s.keepers[0])
    s.add()
    s.retire(sunk.me, told=s.origin)
    s.save(*s.serving, within_s=8)
    s.end(batches=4)


def test_a_fleet_outlives_all_its_founders():
    s = Script(3)
    for founder in list(s.hosts):
        added = s.add()
        s.settle()
        s.retire(founder.me, told=added)
        s.settle()
        s.destroy(founder)
    last = s.add()
    s.wait(4)
    s.partition(s.hosts[:1])
    s.save(last, s.hosts[1], within_s=8)
    s.end(batches=3)


def test_retiring_a_sponsor_takes_no_admission_back():
    s = Script(4)
    laid_up, replaced, other = s.keepers
    laid_up.crash()
    added = s.add()
    s.wait(5)
    s.destroy(replaced)
    s.retire(replaced.me, told=added)
    s.wait(3)
    for host in s.origin, other:
        s.restart(host)
    s.wait(10)
    s.save(s.origin, other, added, within_s=8)


def test_a_craft_with_a_lost_disk_joins_craft_that_its_bundle_lacks():
    s = Script(3)
    added = [s.add() for _ in range(3)]
    s.settle()
    s.wait(3)
    seeds = [keeper.address for keeper in s.keepers]
    for keeper in s.keepers:
        s.write_off(keeper, told=added[0])
    s.wait(5)
    s.wipe(s.origin)
    s.origin.settings = replace(s.origin.settings, seeds=seeds)
    s.origin.boot()
    s.save(s.origin, within_s=15)
    s.end(batches=2)


@pytest.mark.parametrize(("kernels", "saves"), [((1, 2, 3), True), ((1, 1, 1), False)])
def test_clones_with_one_host_name_save_while_a_craft_has_never_started(kernels, saves):
    fleet = Fleet(4)
    for host in fleet.hosts:
        host.crash()
    for host, kernel in zip(fleet.hosts, kernels, strict=False):
        host.settings = replace(host.settings, machine=7, kernel=kernel)
        fleet.boot(host)
    batch = fleet.sensors[0].submit()
    assert fleet.clock.run_until(lambda: batch in fleet.sensors[0].saved_at, 15) == saves


def test_an_added_craft_saves_with_all_that_its_bundle_lists_and_awaits_them_after_a_lost_disk():
    s = Script(3)
    s.stop(*(founders := s.hosts[:]))
    *keepers, last = [s.add() for _ in range(3)]
    s.seeds = 6
    s.restart(last)
    s.save(last, within_s=15)
    s.partition(keepers)
    s.lose_disks(last)
    s.start(*founders)
    assert not s.ready(last, 20)
    s.end(batches=2)
