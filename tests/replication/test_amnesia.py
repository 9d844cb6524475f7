"""A craft with a bad disk on a new machine takes no batch until it knows of all discards."""

from dataclasses import replace

import pytest

from wakemap.lab.dst.fleet import Fleet

LINKS = pytest.mark.parametrize("in_range", [None, lambda *_: True], ids=["direct", "radio"])


def discarded(in_range):
    fleet = Fleet(5, 0, None, in_range)
    fleet.settle()
    backups = [fleet.backup(host) for host in fleet.hosts]
    fleet.discard(0)
    return fleet, backups


def restore_anew(fleet, backups, hosts):
    for host in hosts:
        fleet.restore_files(host, backups[host.me])
        host.settings = replace(host.settings, may_have_forgotten=None)
    for host in hosts:
        fleet.boot(host)


@LINKS
def test_two_craft_that_remember_remind_it(in_range):
    fleet, backups = discarded(in_range)
    fleet.announce_roster(fleet.hosts[0])
    fleet.clock.run(10)
    restore_anew(fleet, backups, fleet.hosts[:3])
    assert (face := fleet.hosts[0].craft.face).may_have_forgotten
    assert fleet.clock.run_until(lambda: not face.may_have_forgotten, 5)
    assert face.roster.generation(0) == 1
    fleet.save(*fleet.hosts, within_s=15)


@LINKS
@pytest.mark.parametrize("told", [3, 4])
def test_one_that_may_have_missed_it_does_not_but_a_command_to_any_does(in_range, told):
    fleet, backups = discarded(in_range)
    restore_anew(fleet, backups, fleet.hosts[:4])
    batch = (sensor := fleet.sensors[0]).submit()
    fleet.clock.run(30)
    assert batch not in sensor.saved_at
    fleet.announce_roster(fleet.hosts[told])
    fleet.hosts[told].step(lambda craft: craft.amnesia.on_command())
    assert fleet.clock.run_until(lambda: batch in sensor.saved_at, 15)
    assert fleet.hosts[0].craft.face.roster.generation(0) == 1


@LINKS
def test_its_card_tells_that_it_has_heard_also_once_it_is_retired(in_range):
    fleet, _ = discarded(in_range)
    heir = fleet.hosts[1]
    fleet.announce_roster(heir)
    assert heir.craft.face.heard_by(0) == 0
    assert fleet.clock.run_until(lambda: heir.craft.face.heard_by(0), 10)
    fleet.hosts[0].crash()
    fleet.retire(0, heir, stolen=True)
    fleet.clock.run(5)
    heir.crash()
    fleet.boot(heir)
    assert fleet.clock.run_until(lambda: heir.craft.face.heard_by(0), 10)


def in_a_line(a, b):
    return abs(a - b) <= 1


@pytest.mark.parametrize("anew", [[0], [0, 1], [2, 3], [1, 2, 3]], ids=str)
def test_neighbours_pass_on_the_word_of_those_beyond_them(anew):
    fleet, backups = discarded(in_a_line)
    fleet.announce_roster(fleet.hosts[0])
    fleet.clock.run(20)
    restore_anew(fleet, backups, hosts := [fleet.hosts[craft] for craft in anew])
    fleet.save(*hosts, within_s=30)
    assert [host.craft.face.roster.generation(0) for host in hosts] == [1] * len(anew)


def test_so_does_the_one_craft_that_a_direct_link_reaches():
    fleet, backups = discarded(None)
    first, _, *beyond = fleet.hosts
    fleet.cut([link for other in beyond for link in ((first, other), (other, first))])
    fleet.clock.run(20)
    restore_anew(fleet, backups, [first])
    fleet.save(first, within_s=30)


def test_a_word_that_was_passed_on_long_ago_does_not_count_again():
    fleet, backups = discarded(in_a_line)
    restore_anew(fleet, backups, fleet.hosts[:1])
    fleet.save(fleet.hosts[0], within_s=30)
    fleet.clock.run(60)
    restore_anew(fleet, backups, doubting := [fleet.hosts[0], *fleet.hosts[2:]])
    fleet.clock.run(30)
    assert all(host.craft.face.may_have_forgotten for host in doubting)
