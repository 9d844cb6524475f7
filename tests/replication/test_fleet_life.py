"""Partitions, catching up, and what must level off."""

from itertools import permutations
from random import Random

import pytest
from replication import heads
from replication.script import Script

from wakemap.lab.dst.fleet import Fleet
from wakemap.lab.dst.tallies import tallying
from wakemap.lab.dst.world import Weather
from wakemap.replication import home, wire
from wakemap.replication.effects import Effects
from wakemap.replication.members.peers import Peers


def busy_fleet(size, seed=0, kind=Fleet):
    fleet = kind(size, seed)
    fleet.settle()
    load(fleet, 3)
    return fleet


def load(fleet, seconds, hosts=None):
    for _ in range(seconds):
        for host in hosts or fleet.hosts:
            fleet.sensors[host.me].submit()
        fleet.clock.run(1)


@pytest.mark.long
@pytest.mark.parametrize(("size", "side"), [(6, 3), (7, 3), (12, 3), (12, 6), (24, 3), (24, 9)])
@pytest.mark.parametrize("seed", range(2))
def test_both_sides_of_a_partition_save_within_3_s(size, side, seed):
    fleet = busy_fleet(size, seed)
    fleet.partition(fleet.clock.random.sample(fleet.hosts, side))
    cut_at = fleet.clock.now
    for sensor in fleet.sensors:
        phase_s = fleet.clock.random.random()
        for second in range(3):
            fleet.clock.after(second + phase_s, sensor.submit)
    fleet.clock.run(3)
    assert all(max(sensor.saved_at.values()) > cut_at for sensor in fleet.sensors)
    fleet.mend()
    fleet.settle()


@pytest.mark.parametrize("side", [1, 2])
def test_an_island_of_fewer_than_three_saves_nothing_and_loses_nothing(side):
    fleet = busy_fleet(6)
    island = fleet.hosts[:side]
    fleet.partition(island)
    load(fleet, 6)
    assert [len(fleet.sensors[host.me].saved_at) for host in island] == [3] * side
    fleet.mend()
    fleet.settle()
    assert fleet.checker.shown.bit_count() == 6 * 9


def test_a_chain_of_neighbours_converges():
    fleet = busy_fleet(12)
    chain = fleet.clock.random.sample(fleet.hosts, 12)
    fleet.cut((a, b) for (i, a), (j, b) in permutations(enumerate(chain), 2) if abs(i - j) > 2)
    load(fleet, 10)
    assert fleet.clock.run_until(
        lambda: not any(fleet.checker.missing(host.craft) for host in fleet.hosts), 30
    )
    assert all(len(sensor.saved_at) > 3 for sensor in fleet.sensors)


def test_one_link_between_two_groups_is_found():
    fleet = busy_fleet(16)
    left, right = fleet.hosts[:8], fleet.hosts[8:]
    ways = [(a, b) for a in left for b in right][1:]
    fleet.cut([*ways, *((b, a) for a, b in ways)])
    load(fleet, 5)
    assert fleet.clock.run_until(
        lambda: not any(fleet.checker.missing(host.craft) for host in fleet.hosts), 30
    )


@pytest.mark.long
def test_the_bytes_that_heal_a_partition_do_not_grow_with_its_length():
    def bytes_to_heal(seconds):
        fleet = busy_fleet(6, kind=tallying)
        left, right = fleet.hosts[:3], fleet.hosts[3:]
        fleet.partition(left)
        for _ in range(seconds * 5):
            for sensor in fleet.sensors:
                sensor.submit()
            fleet.clock.run(0.2)
        fleet.network.sent_bytes.clear()
        fleet.mend()
        fleet.clock.run(5)
        assert all(h.craft.replica.summaries == left[0].craft.replica.summaries for h in right)
        sent = fleet.network.sent_bytes
        return sum(
            sent[a.address, b.address] + sent[b.address, a.address] for a in left for b in right
        )

    assert bytes_to_heal(100) < 1.3 * bytes_to_heal(10)


def test_a_version_vector_may_outgrow_a_datagram():
    """quickwit #6653: the digest no longer fitted its packet."""
    s = Fleet(3)
    heads.plant(s, s.hosts[0], map(heads.first, range(100, 3100)))
    s.network.set_weather(Weather(loss=0.05))
    s.network.drops = lambda source, target, message: len(wire.encode(message)) > 1450
    assert s.clock.run_until(
        lambda: all(len(h.craft.replica.summaries) == 3000 for h in s.hosts), 30
    )


def test_a_bulk_catch_up_starves_neither_saves_nor_fresh_batches():
    """chitchat #119."""
    fleet = busy_fleet(4)
    source, reader = fleet.hosts[:2]
    fleet.network.set_weather(Weather(delay_s=0.04))
    heads.plant(fleet, source, [heads.first(craft, 4000) for craft in range(100, 500)])
    for n in range(4, 7):
        fleet.save(source, within_s=0.5)
        assert fleet.clock.run_until(lambda n=n: reader.craft.replica.summaries[home(0)].n == n, 2)
    assert len(reader.craft.replica.summaries) < 400


def test_catching_up_ends_and_never_goes_backwards_when_replies_straggle():
    """chitchat #138 and #195."""
    s = Script(5)
    late = s.others[0]
    s.network.set_weather(Weather(jitter_s=0.2, loss=0.1, repeats=0.5, stragglers=0.3))
    for _ in range(3):
        s.wipe(late)
        s.boot(late)
        load(s, 6, [s.origin, *s.keepers])
    s.settle()
    assert s.counted(late) == 1 + 3 * 6 * 4


def test_replies_from_a_new_address_do_not_keep_the_old_one_alive():
    io = Effects(0.0, Random(0))
    peers = Peers(io)
    for address in ["10.0.0.1:1"] + ["10.0.0.2:1"] * 20:
        peers.heard(1, address)
        peers.on_pong(1, wire.Pong(None, able=True))
        peers.ask(1, peers.ping())
        io.now += 0.1
        peers.tick()
    assert peers.address(1) == "10.0.0.2:1"


def test_a_straggler_from_an_old_address_does_not_hide_the_one_on_the_card():
    io = Effects(0.0, Random(0))
    peers = Peers(io)
    peers.locate(1, "10.0.0.2:1")
    peers.heard(1, "10.0.0.1:1")
    for _ in range(20):
        peers.watch(1)
        io.now += 0.1
        peers.tick()
    assert peers.address(1) == "10.0.0.2:1"


def test_a_craft_that_no_roster_or_card_has_named_yet_holds_up_no_save():
    fleet = busy_fleet(3)
    origin = fleet.hosts[0]
    fleet.sensors[0].feed_churn = 1.0
    pong = wire.encode(wire.Pong(None, able=True))
    for _ in range(30):
        origin.step(lambda craft: craft.receive(3, "10.0.0.99:1", pong))
        fleet.save(origin)
        fleet.clock.run(0.1)
    fleet.settle()


def test_a_craft_that_was_unable_to_keep_is_asked_again_although_it_answers_pulls():
    io = Effects(0.0, Random(0))
    peers = Peers(io)
    peers.heard(1, "10.0.0.1:1")
    peers.on_pong(1, wire.Pong(None, able=False))
    for _ in range(10):
        io.now += 0.1
        peers.answered(1)
        peers.watch(1)
    assert any(isinstance(wire.decode(datagram), wire.Ping) for _, datagram in io.datagrams)


def test_craft_come_go_and_move():
    s = Script()
    added = s.add()
    s.save(added, within_s=5)
    s.move(s.origin)
    s.boot(s.origin)
    s.save(s.origin)
    s.save(s.keepers[0])
    s.retire(s.keepers[0].me, told=added)
    s.wait(5)
    assert s.keepers[0].craft.face.retired
    s.save(s.origin)
    s.end(batches=5)


def test_late_replies_from_a_dead_copy_do_not_hide_the_live_keeper():
    s = Script(30)
    keeper, late = s.keepers[0], wire.encode(wire.Pong(None, True))
    s.partition([keeper])
    s.wait(5)

    def straggle():
        s.origin.step(lambda craft: craft.receive(keeper.me, "10.0.0.99:1", late))
        s.clock.after(0.5, straggle)

    straggle()
    s.mend()
    s.wait(2)
    s.keepers[1].crash()
    call = s.send(s.feed, 2)
    s.wait(0.9)  # Any later, and a keeper finishes the save in the origin's place.
    assert call.outcome and call.outcome.state == "saved"


def test_keepers_that_return_just_after_they_were_given_up_hold_up_no_save():
    s = Script(30)
    s.partition(s.keepers[:2])
    s.send(s.feed, 2)
    s.wait(0.8)
    s.mend()
    assert s.put(s.feed, 2) == s.put(s.feed, 3) == "saved"
