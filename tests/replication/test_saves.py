"""Calls and their replies, while no disk goes bad."""

from dataclasses import replace
from functools import partial
from itertools import pairwise, permutations
from random import Random

import pytest
from replication.script import LINKS, Script, all_in_range

from wakemap.lab.dst.fleet import Fleet
from wakemap.lab.dst.world import Weather
from wakemap.replication import Craft, Effects, Outcome, State


def test_a_save_waits_for_every_disk_that_it_counts():
    s = Script()
    s.origin.fsync_s = 0.3
    assert s.put(s.feed, 2) == "saved"
    s.origin.fsync_s = 0.002
    for keeper in s.keepers:
        keeper.fsync_s = 0.3
    assert s.put(s.feed, 3) == "saved"
    s.end(batches=3)


@pytest.mark.parametrize("in_reach", [0, 1])
@pytest.mark.parametrize("restarts", [False, True])
def test_a_batch_that_lacks_a_third_disk_is_saved_once_there_is_one(in_reach, restarts):
    s = Script()
    s.partition([s.origin, *s.keepers[:in_reach]])
    assert s.put(s.feed, 2) == "pending"
    if restarts:
        s.restart(s.origin)
    s.wait(5)
    assert s.put(s.feed, 2) == "pending"
    assert {s.counted(host) for host in s.hosts} == {1}
    s.mend()
    assert s.decide(s.feed, 2) == "saved"
    s.end(batches=2)


def test_lost_acknowledgements_are_repeated():
    s = Script()
    s.cut((keeper, s.origin) for keeper in s.keepers)
    assert s.put(s.feed, 2) == "pending"
    s.mend()
    assert s.put(s.feed, 2) == "saved"
    s.end(batches=2)


@pytest.mark.parametrize("dead", range(3))
def test_one_keepers_death_stalls_no_save(dead):
    s = Script()
    s.keepers[dead].crash()
    began = s.clock.now
    assert [s.put(s.feed, number) for number in range(2, 12)] == ["saved"] * 10
    assert s.clock.now - began < 0.2


def test_a_repeated_call_is_folded_once():
    s = Script()
    calls = [s.send(s.feed, 2), s.send(s.feed, 2)]
    s.wait(0.5)
    assert [call.outcome.state for call in calls] == ["saved", "saved"]
    assert s.put(s.feed, 2) == s.put(s.feed, 1) == "saved"
    s.end(batches=2)


def test_a_call_whose_predecessor_never_comes_is_refused_and_its_number_stays_free():
    s = Script()
    assert s.put(s.feed, 3) == "refused"
    assert s.put(s.feed, 2) == s.put(s.feed, 3) == "saved"
    s.end(batches=3)


def test_an_invalid_batch_leaves_its_number_free_and_a_saved_number_stays_saved():
    s, told = Script(), []
    for number in 1, 2:
        invalid = partial(Craft.submit, feed=s.feed, number=number, rows=None, done=told.append)
        s.origin.step(partial(invalid, instead=Outcome(State.INVALID)))
    assert [outcome.state for outcome in told] == ["saved", "invalid"]
    assert s.put(s.feed, 2) == "saved"
    s.end(batches=2)


@LINKS
def test_32_calls_that_come_in_any_order_take_about_one_round_trip(in_range):
    s = Script(in_range=in_range)
    s.network.set_weather(Weather(delay_s=0.1))
    s.wait(5)
    calls = [s.send(s.feed, number) for number in Random(1).sample(range(2, 34), 32)]
    s.wait(1.5)
    assert {call.number: call.outcome.n for call in calls} == {n: n for n in range(2, 34)}
    s.end(batches=33)


def test_a_batch_lost_with_its_fsync_was_not_marked_as_seen():
    """corrosion #577 marked changes as seen before it had applied them."""
    s = Script()
    s.origin.disk_full = True
    s.send(s.feed, 2)
    s.origin.crash()
    s.origin.disk_full = False
    s.boot(s.origin)
    assert s.decide(s.feed, 2) == "saved"
    s.end(batches=2)


def test_a_feed_of_an_earlier_boot_says_pending_once_and_goes_on_in_any_order():
    s = Script()
    s.restart(s.origin)
    assert s.ready(s.origin)
    assert s.put(s.feed, 2) == "pending"
    assert [s.decide(s.feed, number) for number in (2, 9, 3, 9, 1)] == ["saved"] * 5
    assert s.origin.craft.ready
    s.end(batches=4)


@pytest.mark.parametrize("then", ["nothing", "restart", "partition", "lost disk", "image"])
def test_old_feeds_are_answered_truly_after_a_hundred_others(then):
    """Kafka (KIP-360) lost a producer's duplicate detection along with its log."""
    s = Script(7)
    image, idle, unused = s.backup(s.origin), s.fresh(), s.open()
    assert s.put(s.feed, 2) == "saved"
    for _ in range(100):
        s.fresh()
    match then:
        case "restart":
            s.restart(s.origin)
        case "partition":
            s.partition([s.origin, *s.others[:2]])
        case "lost disk":
            s.lose_disks(s.origin)
        case "image":
            s.put_back({s.origin: image}, as_images=True)
    calls = (s.feed, 2), (idle, 1), (s.feed, 3), (idle, 2), (unused, 1)
    assert [s.decide(*call) for call in calls] == ["saved"] * 5
    s.end(batches=106)


@pytest.mark.parametrize("restarted", [False, True])
def test_a_repeat_is_told_its_own_place_or_none(restarted):
    s = Script()
    other = s.open()
    calls = [(s.feed, 2), (other, 1), (other, 2), (s.feed, 3), (s.feed, 4), (s.feed, 5)]
    assert {s.put(*call) for call in calls} == {"saved"}
    if restarted:
        s.partition([s.origin])
        s.restart(s.origin)
    told = [s.send(*call).outcome for call in [(s.feed, 1), *calls]]
    for n, outcome in enumerate(told, 1):
        assert outcome.state == "saved"
        assert outcome.n == n if outcome.placed or not restarted else outcome.n >= n


def test_a_sensor_that_asks_seldom_gets_a_feed_on_a_slow_link():
    s = Script()
    s.network.set_weather(Weather(delay_s=0.15))
    s.keepers[2].crash()
    s.restart(s.origin)
    s.wait(15)
    feeds = []
    for _ in range(3):
        s.origin.step(lambda craft: craft.open_feed(feeds.append))
        s.wait(7)
    assert feeds[-1]


def test_what_waits_for_the_disk_runs_in_its_turn():
    io, order = Effects(0.0, Random(0)), []
    io.write("key", b"value")
    io.when_durable(lambda: io.when_durable(lambda: order.append("second")))
    io.when_durable(lambda: order.append("first"))
    io.take_commit()
    io.committed()
    assert order == ["first", "second"]


@LINKS
@pytest.mark.parametrize("off_s", [0, 18])
def test_a_restarted_craft_saves_and_answers_at_once_with_any_two_others(in_range, off_s):
    s = Script(9, in_range)
    s.stop(s.origin, *s.keepers, *s.others[2:])
    s.wait(off_s)
    s.boot(s.origin)
    s.save(s.origin)
    assert s.decide(s.feed, 2, within_s=3) == "saved"
    assert s.ready(s.origin, within_s=10)
    s.start(*s.hosts)
    s.end(batches=3)


@pytest.mark.parametrize("apart_s", [0, 8])
def test_a_feed_goes_on_while_its_keepers_go_off(apart_s):
    s = Script(8)
    for keeper in s.keepers:
        keeper.crash()
        s.wait(apart_s)
    assert s.decide(s.feed, 2, within_s=3) == s.put(s.feed, 3) == "saved"
    s.end(batches=3)


def test_a_feed_outlasts_a_long_pause():
    s = Script(6)
    s.origin.paused_until = s.clock.now + 18
    s.wait(20)
    assert s.put(s.feed, 2) == s.put(s.feed, 3) == "saved"
    s.end(batches=3)


def test_an_island_saves_at_once_after_many_cuts():
    s = Script(9)
    for pair in (1, 2), (3, 4), (5, 6), (1, 3), (2, 5), (7, 8), (7, 8):
        s.partition([s.origin, *(s.hosts[i] for i in pair)])
        s.wait(3)
        s.save(s.origin)
        s.mend()
        s.wait(3)
    s.end(batches=8)


def keep_only(s, links):
    s.cut(way for way in permutations(s.hosts, 2) if {*way} not in [{*link} for link in links])


@LINKS
@pytest.mark.parametrize("then", ["nothing", "restart", "lost disk"])
def test_craft_in_a_line_save_through_their_one_neighbour(in_range, then):
    s = Script(6, in_range)
    line = [s.origin, *s.others, *s.keepers]
    keep_only(s, [*pairwise(line)])
    if then != "nothing":
        (s.restart if then == "restart" else s.lose_disks)(s.origin)
    assert s.decide(s.feed, 2) == "saved"
    s.save(*line, within_s=15)
    s.save(*line, within_s=3)
    s.settle()
    assert s.counted(line[-1]) == 14


def test_a_craft_that_moves_among_strangers_saves_beside_each_pair():
    near = set(range(10))
    s = Script(10, lambda a, b: 0 not in (a, b) or a + b in near)
    for number, pair in enumerate(((1, 2), (3, 4), (5,), (6, 7), (9,), (1, 8)), 2):
        near.intersection_update(())
        near.update(pair)
        assert s.decide(s.feed, number) == "saved"
    s.end(batches=7)


def test_a_neighbour_that_changed_its_address_is_followed_however_slow_replies_were():
    s = Script(3, all_in_range)
    s.network.set_weather(Weather(delay_s=2.0))
    assert s.decide(s.feed, 2, within_s=30) == "saved"
    s.mend()
    s.move(s.keepers[0])
    s.boot(s.keepers[0])
    s.wait(5)
    s.save(s.origin)


def on_machines(fleet, machine_of):
    for host in fleet.hosts:
        host.crash()
        host.settings = replace(host.settings, machine=machine_of(host.me))


def save_on_two_machines(fleet, hosts, within_s):
    """Each batch is on a disk of another machine by the time that it is called saved."""
    machine = {host.me: host.settings.machine for host in fleet.hosts}
    waiting = {fleet.sensors[host.me].submit(): fleet.sensors[host.me] for host in hosts}

    def all_saved():
        for batch in [batch for batch, sensor in waiting.items() if batch in sensor.saved_at]:
            assert len({machine[craft] for craft in fleet.checker.holders(batch)}) > 1
            del waiting[batch]
        return not waiting

    assert fleet.clock.run_to(all_saved, within_s)


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize("fsync_s", [0.002, 0.2, 0.75])
def test_no_batch_is_saved_on_one_machine_while_another_is_in_reach(seed, fsync_s):
    fleet = Fleet(12, seed)
    on_machines(fleet, lambda craft: craft // 6)
    for host in fleet.hosts:
        host.fsync_s = fsync_s if host.me >= 6 else 0.002
        fleet.boot(host)
    save_on_two_machines(fleet, fleet.hosts, 15)


@pytest.mark.long
@pytest.mark.parametrize("there", [1, 6])
@pytest.mark.parametrize("met_before", [False, True])
def test_saves_await_a_machine_that_boots_a_minute_late(there, met_before):
    fleet = Fleet(12)
    on_machines(fleet, lambda craft: 100 + (craft >= 12 - there))
    if met_before:
        for host in fleet.hosts:
            fleet.boot(host)
        fleet.clock.run(20)
        on_machines(fleet, lambda craft: 100 + (craft >= 12 - there))
    for host in fleet.hosts[:-there]:
        fleet.boot(host)
        fleet.sensors[host.me].submit()
    fleet.clock.run(60)
    assert not any(sensor.saved_at for sensor in fleet.sensors)
    for host in fleet.hosts[-there:]:
        fleet.boot(host)
    save_on_two_machines(fleet, fleet.hosts, 15)


def test_a_craft_that_has_saved_still_awaits_a_machine_whose_cards_it_lacks():
    fleet = Fleet(6)
    on_machines(fleet, lambda craft: 100 + craft // 3)
    for host in fleet.hosts:
        fleet.boot(host)
    save_on_two_machines(fleet, fleet.hosts[:1], 6)
    on_machines(fleet, lambda craft: 100 + craft // 3)
    for host in fleet.hosts[:3]:
        host.disk.checkpoint = []
        fleet.boot(host)
    batch = fleet.sensors[0].submit()
    fleet.clock.run(20)
    assert batch not in fleet.sensors[0].saved_at


def test_what_an_earlier_boot_said_does_not_place_a_craft_on_another_machine():
    fleet = Fleet(12)
    fleet.clock.run(20)
    on_machines(fleet, lambda craft: 100 + craft // 6)
    for host in fleet.hosts:
        host.fsync_s = 0.8 * (host.me % 3 > 0)
        fleet.boot(host)
    save_on_two_machines(fleet, fleet.hosts, 30)


def test_saves_need_a_machine_that_is_added():
    fleet = Fleet(6)
    on_machines(fleet, lambda craft: 100)
    for host in fleet.hosts:
        fleet.boot(host)
    fleet.save(*fleet.hosts, within_s=6)
    added = fleet.add()
    fleet.announce_roster(fleet.hosts[0])
    fleet.clock.run(10)
    save_on_two_machines(fleet, fleet.hosts[:6], 3)
    added.crash()
    batch = fleet.sensors[0].submit()
    fleet.clock.run(20)
    assert batch not in fleet.sensors[0].saved_at


def test_new_disks_save_on_an_island_that_hears_others_and_is_not_heard():
    s = Script(6, all_in_range)
    island, rest = s.hosts[:3], s.hosts[3:]
    s.cut((a, b) for a in island for b in rest)
    s.move_folders(*island)
    s.wait(1)
    s.fresh(3, rest[0])
    s.save(*island, within_s=30)
