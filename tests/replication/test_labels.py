"""Names and places: three disks before the reply, one join, and few bytes for each change."""

from functools import partial
from random import Random

import pytest
from msgspec import msgpack

from wakemap import naming, rivals
from wakemap.lab.dst import toy
from wakemap.lab.dst.fleet import Fleet
from wakemap.lab.dst.operators import Operators
from wakemap.lab.dst.world import Weather
from wakemap.labels import Label
from wakemap.replication import Craft, wire
from wakemap.roster import Roster

LINKS = pytest.mark.parametrize("in_range", [None, lambda *_: True], ids=["direct", "radio"])
opened = partial(rivals.opened, open_one=msgpack.Decoder(Roster).decode)


def settled(size, in_range=None, **options):
    fleet = Fleet(size, 0, None, in_range, **options)
    fleet.settle()
    fleet.clock.run(3)
    return fleet, Operators(fleet)


def is_confirmed(fleet, operators, host, key="a"):
    operators.name(host, key, "Ferry")
    return fleet.clock.run_until(lambda: key in dict(operators.confirmed), 5)


def all_hold(fleet, key):
    rosters = (host.craft.face.roster for host in fleet.serving)
    return all(key in roster.all_labels for roster in rosters)


def test_every_join_that_changes_anything_ranks_higher_and_all_orders_end_alike():
    random, first = Random(0), toy.sign_roster(Roster(1, (), format=9))
    sides = [opened([first])] * 4
    for turn in range(400):
        at, other = random.sample(range(4), 2)
        text = random.choice((None, str(turn)))
        values = naming.labelled(sides[at].roster, {random.choice("abc"): text}).values
        offered = random.choice((rivals.packed([first], values), sides[other].signed))
        before, sides[at] = sides[at], opened([sides[at].signed, offered])
        assert sides[at].rank > before.rank or sides[at] == before
        assert (sides[at].rank == sides[other].rank) == (sides[at] == sides[other])
    signed = [side.signed for side in sides]
    assert opened(signed) == opened(signed[::-1])


@LINKS
def test_a_name_is_confirmed_only_by_three_craft_whose_disks_work(in_range):
    fleet, operators = settled(5, in_range, stations=1)
    asked, other, full, _, station = fleet.hosts
    fleet.partition([asked, other, full, station])
    full.disk_full = True
    assert not is_confirmed(fleet, operators, asked)
    full.disk_full = False
    fleet.clock.run(2)
    assert is_confirmed(fleet, operators, asked, "b")
    assert is_confirmed(fleet, operators, station, "c")


def test_a_repeat_is_confirmed_where_a_round_trip_outlasts_one_call():
    fleet, operators = settled(3)
    asked, outcomes = fleet.hosts[0], []
    fleet.network.set_weather(Weather(delay_s=0.5))
    operators.name(asked, "a", "Ferry")
    fleet.clock.run_until(lambda: operators.confirmed, 5)
    for _ in range(10):
        asked.step(lambda craft: craft.holders.wait(0.6, outcomes.append))
        fleet.clock.run(0.7)
    assert not outcomes[0] and any(outcomes)


def test_the_end_of_a_chain_finds_its_disks_through_its_only_neighbour():
    fleet, operators = settled(4, lambda a, b: abs(a - b) <= 1)
    assert is_confirmed(fleet, operators, fleet.hosts[0])


@LINKS
def test_a_confirmed_name_outlasts_the_theft_of_its_craft_and_a_lost_disk(in_range):
    fleet, operators = settled(6, in_range)
    fleet.partition(fleet.hosts[:3])
    assert is_confirmed(fleet, operators, fleet.hosts[0])
    fleet.retire(0, fleet.hosts[5], stolen=True)
    fleet.wipe(fleet.hosts[1])
    fleet.boot(fleet.hosts[1])
    fleet.mend()
    assert fleet.clock.run_until(lambda: all_hold(fleet, "a"), 30)


@LINKS
def test_retired_craft_hand_over_a_name_that_only_they_hold(in_range):
    fleet, operators = settled(6, in_range)
    fleet.partition(fleet.hosts[:3])
    assert is_confirmed(fleet, operators, fleet.hosts[0])
    for craft in range(3):
        fleet.retire(craft, fleet.hosts[5])
    fleet.clock.run(5)
    fleet.mend()
    assert fleet.clock.run_until(lambda: all_hold(fleet, "a"), 30)


@LINKS
def test_a_craft_that_is_shut_out_neither_gives_names_nor_gets_them(in_range):
    fleet, operators = settled(5, in_range)
    thief, other = fleet.hosts[:2]
    fleet.partition([thief])
    fleet.retire(0, other, stolen=True)
    assert is_confirmed(fleet, operators, other)
    operators.name(thief, "false", "Stolen")
    whole = thief.codec.whole(thief.craft.face.signed_roster)
    receive = Craft.receive_aside if in_range else Craft.receive
    other.step(lambda craft: receive(craft, 0, thief.address, wire.encode(wire.Push(whole))))
    fleet.mend()
    assert fleet.clock.run_until(lambda: thief.craft.face.retired, 30)
    fleet.clock.run(5)
    assert [[*host.craft.face.roster.values] for host in (thief, other)] == [["false"], ["a"]]


def test_neither_a_name_nor_a_new_roster_sends_the_other_labels_again():
    fleet, operators = settled(6, lambda a, b: abs(a - b) <= 2)
    many = {str(key): Label(1, Random(key).randbytes(100).hex()) for key in range(50)}
    signed = rivals.packed([toy.sign_roster(fleet.roster)], many)
    fleet.hosts[0].step(partial(Craft.offer_roster, signed=signed))
    fleet.clock.run(15)

    def bytes_of(change):
        def sent():
            return sum(host.craft.face.air_bytes.total() for host in fleet.hosts)

        before = sent()
        change()
        fleet.clock.run(5)
        assert len({host.craft.face.signed_roster.signed for host in fleet.hosts}) == 1
        return sent() - before

    def new_roster():
        fleet.discard(5)
        fleet.announce_roster(fleet.hosts[0])

    idle = bytes_of(lambda: None)
    assert bytes_of(partial(operators.name, fleet.hosts[0], "a", "Ferry")) < idle + len(signed) / 2
    assert bytes_of(new_roster) < idle + len(signed) / 2
