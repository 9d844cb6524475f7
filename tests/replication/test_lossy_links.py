"""A lost datagram on a direct link costs about a round trip, whatever else that link carries."""

from itertools import combinations, pairwise
from random import Random

import pytest
from msgspec.structs import replace
from replication.heads import versions

from wakemap.lab.dst.tangles import Tangle, both, clique
from wakemap.lab.dst.world import Weather
from wakemap.replication import wire
from wakemap.replication.effects import Effects
from wakemap.replication.members import spares
from wakemap.replication.members.parcels import Parcels
from wakemap.replication.members.paths import Paths, Times
from wakemap.replication.spread.vectors import Vector
from wakemap.replication.state.registers import ROSTER_KEY

SITE = clique(range(3))


def watch(fleet, source, target, drops=lambda message: False):
    """The messages that go that way from now on, each with its time."""
    way, seen = (fleet.hosts[source].address, fleet.hosts[target].address), []

    def look(source, target, message):
        if (source, target) != way:
            return False
        seen.append((fleet.clock.now, message))
        return drops(message)

    fleet.network.drops = look
    return seen


def first(count, kind):
    lost = []
    return lambda message: isinstance(message, kind) and len(lost) < count and not lost.append(1)


def times(seen, kind):
    return [at for at, message in seen if isinstance(message, kind)]


def with_backlog(size, site=SITE):
    """Craft 0 has a long summary, which only its site knows."""
    fleet = Tangle("d" * size, whole_bytes=11_000)
    fleet.join(site)
    fleet.pour(80, [0])
    fleet.clock.run(15)
    return fleet


@pytest.mark.parametrize(("source", "target"), [(0, 3), (3, 0)])
def test_other_transfers_on_a_link_hold_up_no_pull(source, target):
    fleet = Tangle("dddd")
    fleet.join(SITE | both([(0, 3)], 0.1))
    fleet.clock.run(10)
    sender = fleet.hosts[source]
    roster = sender.craft.replica.entries[ROSTER_KEY].whole(sender.codec)
    stale = wire.Push(replace(roster, data=bytes(40_000)))

    def transfer():
        sender.step(lambda craft: craft.peers.tell(target, stale))
        fleet.clock.after(0.05, transfer)

    transfer()
    watch(fleet, 3, 0, first(1, wire.News))
    fleet.clock.run(1)
    fleet.renew_roster(fleet.hosts[3])
    fleet.spreads(3)


def test_a_head_that_was_not_taken_is_not_sent_again_to_one_that_awaits_several_pulls():
    fleet, replies = Tangle("ddd"), []
    fleet.join({})
    source, asker = (host.craft for host in fleet.hosts[:2])
    for entry in source.replica.slots:
        asker.replica.offer(entry.register)
    source.replica.offer(head := versions(1)[1])
    source.peers.parcels.send_numbered = lambda _, news, *__: replies.append(news)

    def pull(base, turn):
        held = asker.replica.keys, asker.replica.epochs, asker.replica.marks
        message, vector = base.pull_to(*held, turn=turn)
        source.receive(asker.me, "elsewhere", wire.encode(message))
        return vector

    earliest, _ = (pull(Vector.empty(-1), turn) for turn in range(2))
    pull(earliest, 0)
    sent = [[whole.key for whole in news.wholes] for news in replies]
    assert sent == [[head.key], [head.key], []]


def test_a_reply_whose_fetches_are_lost_is_not_made_again():
    fleet = with_backlog(4)
    lose, serials = first(5, wire.Fetch), set()

    def drops(source, target, message):
        if isinstance(message, wire.Fragment) and message.last > 8:
            serials.add(message.parcel)
        return lose(message)

    fleet.network.drops = drops
    fleet.join(SITE | both([(0, 3)]))
    fleet.spreads(30)
    assert len(serials) == 1


def test_fetches_that_are_lost_by_chance_are_repeated_soon():
    io, timeout_s = Effects(0.0, Random(0)), 0.5
    parcels = Parcels(io, Paths(lambda _: Times(0.1, timeout_s)))
    parcels.on_fragment("far", wire.Fragment(1, 0, 1, bytes(wire.FRAGMENT_BYTES)))
    while len(io.datagrams) < 6:
        io.now += 0.05
        parcels.tick()
    assert io.now < 12 * timeout_s


def test_a_fetch_that_is_repeated_while_its_burst_waits_in_a_queue_brings_no_fragment_twice():
    ios = [Effects(0.0, Random(end)) for end in range(2)]
    sender, receiver = (Parcels(io, Paths(lambda _: Times(0.0, 0.2))) for io in ios)

    def taken(io):
        return [wire.decode(datagram) for _, datagram in io.take_datagrams()]

    def answers_after(span_s):
        for _ in range(10 * span_s):
            ios[1].now += 0.1
            receiver.tick()
        for fetch in taken(ios[1]):
            sender.on_fetch("receiver", fetch)
        return taken(ios[0])

    sender.send_numbered("receiver", wire.News(0, wire.Extent.ALL, bytes(3000), []), window=1)
    receiver.on_fragment("sender", *taken(ios[0]))
    answers = answers_after(2)
    assert len(answers) > 3 and [its.index for its in answers if its.data] == [1, 2]
    receiver.on_fragment("sender", answers[-1])  # Only the reminder comes, so the burst was lost.
    assert [its.index for its in answers_after(1) if its.data] == [1, 2]


def test_a_near_link_among_distant_ones_is_retried_at_its_own_pace():
    fleet, far = with_backlog(7), both([(3, 4), (3, 5), (3, 6)], 2.0)
    fleet.join(SITE | far | both([(2, 3)]))
    fleet.clock.run(40)
    seen = watch(fleet, 3, 2, first(2, wire.Pull))
    fleet.clock.run(15)
    pulled_at = times(seen, wire.Pull)
    assert pulled_at[2] - pulled_at[0] < 2


def test_pulls_that_an_outage_lost_do_not_slow_those_after_it():
    fleet, bridge = Tangle("dddd"), both([(0, 3)], 0.2)
    for wires in (SITE | bridge, SITE):
        fleet.join(wires)
        fleet.clock.run(15)
    seen = watch(fleet, 3, 0, first(1, wire.Pull))
    fleet.join(SITE | bridge)
    fleet.clock.run(10)
    lost_at, next_at = times(seen, wire.Pull)[:2]
    assert next_at - lost_at < 1


def test_a_long_bridge_keeps_its_pace_through_a_run_of_losses():
    fleet = Tangle("dddd")
    fleet.join(SITE | both([(0, 3)], 2.0))
    fleet.clock.run(40)
    seen = watch(fleet, 3, 0, first(7, wire.Pull))
    fleet.clock.run(30)
    assert max(b - a for a, b in pairwise(times(seen, wire.Pull)[:8])) < 1.5


def test_a_few_long_links_are_all_pulled_at_once_from_the_start():
    fleet = Tangle("d" * 8)
    fleet.join({})
    fleet.clock.run(20)
    fleet.join(both([(0, leaf) for leaf in (1, 2, 3, 4)], 2.0))
    seen = watch(fleet, 0, 1)
    fleet.clock.run(12)
    assert len(times(seen, wire.Pull)) > 8


def test_a_keeper_that_is_behind_is_not_sent_a_whole_with_every_batch():
    fleet, unheard, parcels = Tangle("dddd", whole_bytes=11_000), {wire.Pull, wire.Append}, set()
    fleet.pour(80, [0])

    def drops(source, target, message):
        if fleet.hosts[3].address not in (source, target):
            return False
        if isinstance(message, wire.Fragment):
            parcels.add(message.parcel)
        return type(message) in unheard

    fleet.network.drops = drops
    fleet.pour(30, [0])
    fleet.join(clique(range(3), 0.2) | dict.fromkeys([(0, 3), (3, 0)], Weather(kbit=128)))
    unheard.remove(wire.Append)
    fleet.pour(100, [0])
    assert len(parcels) == 1


def test_fragments_that_a_long_bridge_loses_cost_no_round_trip():
    fleet, lost = Tangle("dddd", whole_bytes=11_000), {0, 4, 5}
    fleet.join(SITE | both([(0, 3)], 2.0))
    fleet.clock.run(40)
    watch(fleet, 3, 0, lambda message: isinstance(message, wire.Pull))
    fleet.clock.run(2)  # Or those that are on their way fetch the summary while it is short.
    fleet.pour(60, [1])
    seen = watch(fleet, 0, 3, lambda its: isinstance(its, wire.Fragment) and its.index in lost)
    fleet.spreads(10)
    sent = [its.index for _, its in seen if isinstance(its, wire.Fragment) and its.data]
    assert [sent.count(index) for index in lost] == [1, 1, 1]


@pytest.mark.parametrize("count", [1, 2, 5])
def test_any_fragments_and_spares_that_are_enough_give_back_the_fragments(count):
    fragments = [Random(index).randbytes(40) for index in range(count - 1)] + [bytes(40)]
    sent = dict(enumerate(fragments)) | {i: spares.make(fragments, i) for i in range(7, 12)}
    for held in combinations(sent.items(), count):
        assert spares.restore(dict(held), count) == fragments


def test_spares_serve_the_longest_parcel_that_has_any():
    random, count = Random(1), spares.INDICES - 12
    fragments = [random.randbytes(wire.FRAGMENT_BYTES) for _ in range(count)]
    held = dict(random.sample([*enumerate(fragments)], count - 12))
    held |= {index: spares.make(fragments, index) for index in range(count, spares.INDICES)}
    assert spares.restore(held, count) == fragments
