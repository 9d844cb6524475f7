"""A shore station spreads and answers, and no rule of saving relies on it."""

from itertools import permutations

import pytest
from replication.script import LINKS, Script, all_in_range, with_short_window
from sizes import FULL

from wakemap.lab.dst.planner import Planner
from wakemap.lab.dst.storm import Storm


def with_stations(craft, stations=1, in_range=None):
    s = Script(craft + stations, in_range, stations=stations)
    return s, s.hosts[:craft], s.hosts[craft:]


@LINKS
def test_an_empty_station_answers_in_full_while_half_of_the_fleet_is_off(in_range):
    s, craft, (station,) = with_stations(8, 1, in_range)
    s.save(*craft)
    s.settle()
    reader = s.read(station)
    s.stop(*craft[4:])
    s.lose_disks(station)
    assert s.clock.run_to(lambda: station.craft.ready, 10)
    assert s.counted(station) == 9
    assert s.read(station, reader)


@LINKS
def test_empty_stations_do_not_catch_up_with_each_other(in_range):
    s, craft, stations = with_stations(3, 2, in_range)
    craft[1].write_checkpoint()
    s.stop(*craft)
    s.lose_disks(*stations)
    assert not s.clock.run_until(lambda: any(its.craft.ready for its in stations), 30)
    s.start(craft[1])
    assert all(s.ready(its, 15) and s.counted(its) == 1 for its in stations)


def test_nor_with_a_craft_whose_disk_is_empty_too():
    s, craft, (station,) = with_stations(4)
    s.stop(*craft)
    s.lose_disks(station, craft[0])
    assert not s.ready(station, 30)


def test_a_station_that_is_behind_a_token_does_not_answer_it():
    s, craft, (station,) = with_stations(4)
    s.on_island(craft[1:3])
    reader = s.read(s.origin)
    s.lose_disks(station)
    assert s.ready(station, 10)
    assert s.counted(station) == 1
    assert not s.read(station, reader)
    s.end(2)
    assert s.read(station, reader)


@LINKS
def test_two_craft_and_any_stations_save_nothing(in_range):
    s, craft, _ = with_stations(3, 3, in_range)
    s.stop(craft[2])
    for _ in range(3):
        assert s.put(s.feed, 2) in ("pending", "refused")
    s.start(craft[2])
    assert s.decide(s.feed, 2) == "saved"
    s.end(2)


@LINKS
def test_craft_that_only_a_station_joins_save_through_it(in_range):
    s, craft, _ = with_stations(3, 1, in_range)
    s.cut((a, b) for a in craft for b in craft if a is not b)
    assert s.decide(s.feed, 2, within_s=30) == "saved"
    assert s.checker.holders(1) == [0, 1, 2]


@LINKS
def test_a_save_finds_one_keeper_on_each_side_of_a_station(in_range):
    s = with_short_window(4, in_range, stations=1)
    origin, near, far, station = s.hosts
    links = {origin, near}, {origin, station}, {station, far}
    s.cut(way for way in permutations(s.hosts, 2) if {*way} not in links)
    s.fly(5)
    s.end(11)


@LINKS
def test_no_roll_call_awaits_a_station(in_range):
    s, craft, stations = with_stations(3, 2, in_range)
    s.stop(*stations)
    s.lose_disks(craft[0])
    assert s.ready(craft[0], 15)
    assert s.counted(craft[0]) == 1


def test_a_station_takes_no_call_even_of_a_retired_craft():
    s, craft, (station,) = with_stations(4)
    s.write_off(s.origin)
    s.settle()
    assert s.put(s.feed, 2, station) == "pending"
    assert s.decide(s.feed, 2, craft[1]) == "saved"
    s.end(2)


def test_a_retired_craft_hands_over_to_craft_alone():
    s, craft, stations = with_stations(4, 3)
    s.stop(craft[3])
    s.retire_all([s.origin], craft[1])
    s.wait(30)
    assert s.heirs(s.origin) == 2
    s.start(craft[3])
    assert s.clock.run_until(lambda: s.heirs(s.origin) == 3, 30)
    assert not any(key.startswith("held") for its in stations for key in its.disk.records)


def test_stations_sponsor_no_added_craft():
    """A lost disk would await none of them, and so might never hear of that keeper."""
    s, craft, _ = with_stations(3, 3)
    s.stop(*craft[1:])
    s.add(), s.add()
    s.announce_roster(s.origin)
    s.wait(10)
    assert s.put(s.feed, 2) in ("pending", "refused")
    s.start(*craft)
    assert s.decide(s.feed, 2) == "saved"


def test_a_station_that_is_added_needs_no_craft_that_is_off():
    s = Script(6)
    s.stop(*s.hosts[3:])
    station = s.add(is_station=True)
    s.announce_roster(s.origin)
    assert s.ready(station, 10)
    assert s.counted(station) == 1


def test_a_station_on_a_radio_sends_less_than_any_craft():
    s, craft, (station,) = with_stations(12, 1, all_in_range)
    s.network.sent_bytes.clear()
    for _ in range(20):
        for host in craft:
            s.sensors[host.me].submit()
        s.wait(1)
    sent = [s.network.sent_bytes[host.address, s.origin.address] for host in s.hosts[1:]]
    assert s.network.sent_bytes[station.address, s.origin.address] < min(sent[:-1]) / 2


@pytest.mark.parametrize("seed", range(223_000, 223_030 if FULL else 223_002))
def test_every_promise_holds_in_storms_that_strike_stations_too(seed):
    Storm(Planner(seed, stations=1 + seed % 2).draw()).run()
