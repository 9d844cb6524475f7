"""Whatever one craft holds crosses any two-way link, in time, also while traffic flows."""

from itertools import pairwise
from pathlib import Path

import pytest
from open_bugs import known
from replication.heads import versions
from sizes import FULL

from wakemap.lab.dst import tangles
from wakemap.lab.dst.plans import Plan
from wakemap.lab.dst.tangles import Tangle, both, clique
from wakemap.lab.dst.world import Weather
from wakemap.replication import wire
from wakemap.replication.members.peers import Peers
from wakemap.replication.spread.vectors import Vector

ONCE_LATE = sorted((Path(__file__).parent / "plans/tangles").iterdir())
EDGE = both([(3, 12)], loss=0.75)
"""Enough frames pass that neither end falls silent."""


def keeps_spreading(fleet, span_s, within_s=30):
    end = fleet.clock.now + span_s
    while fleet.clock.now < end:
        fleet.spreads(within_s)
        fleet.clock.run(2)


def star(hub, leaves, **weather):
    return both([(hub, leaf) for leaf in leaves], **weather)


@pytest.mark.parametrize("seed", range(60 if FULL else 1))
@pytest.mark.long
def test_everything_spreads_in_every_tangle(seed):
    tangles.play(tangles.draw(seed))


@pytest.mark.parametrize("path", ONCE_LATE, ids=lambda path: path.stem)
@pytest.mark.long
def test_everything_spreads_in_time_on_links_where_it_once_was_late(path):
    tangles.play(Plan.parse(path.read_text()))


@pytest.mark.parametrize(("rtt_s", "narrow"), [(0.3, False), (1.0, False), (0.3, True)])
def test_slow_links_carry_every_lane(rtt_s, narrow, monkeypatch):
    monkeypatch.setattr(Peers, "narrow", narrow)  # Its bridges then get no pull out of turn.
    fleet = Tangle("d" * 8)
    fleet.busy = range(8)
    fleet.join(both([(a, (a + step) % 8) for a in range(8) for step in (1, 4)], rtt_s))
    keeps_spreading(fleet, 40)
    assert not any(host.craft.members.silent() for host in fleet.hosts)


@pytest.mark.long
@pytest.mark.parametrize(("rtt_s", "loss"), [(1.2, 0), (2.0, 0), (0.6, 0.15)])
def test_long_summaries_cross_one_slow_link_between_fast_sites(rtt_s, loss):
    fleet, sites = Tangle("d" * 8, whole_bytes=11_000), clique(range(4)) | clique(range(4, 8))
    fleet.join(sites)
    fleet.pour(120, range(8))
    fleet.clock.run(10)
    fleet.join(sites | both([(0, 4)], rtt_s, loss))
    fleet.spreads(30)


def test_a_slow_link_holds_up_no_fast_one():
    fleet, sites = Tangle("d" * 8, whole_bytes=11_000), clique(range(4)) | clique(range(4, 8))
    fleet.join(sites)
    fleet.pour(120, range(4, 8))
    fleet.join(sites | both([(0, 4)], 2.0))
    near = fleet.hosts[0].craft
    for _ in range(30):
        fleet.renew_roster(fleet.hosts[1])
        fleet.clock.run(1)
        assert near.members.roster.version == fleet.roster.version


def test_a_batch_is_not_sent_again_while_a_far_keeper_answers():
    fleet, sent = Tangle("d" * 8), []
    fleet.join(clique(range(1, 8)) | both([(0, 1)]) | both([(0, 2)], 1.5))
    fleet.busy = [0]
    fleet.clock.run(60)
    before = len(fleet.sensors[0].saved_at)
    fleet.network.drops = lambda source, to, message: (
        source == fleet.hosts[0].address and isinstance(message, wire.Append) and sent.append(to)
    )
    fleet.clock.run(30)
    saved = len(fleet.sensors[0].saved_at) - before
    assert saved > 15
    assert sent.count(fleet.hosts[2].address) <= saved + 1


@pytest.mark.long
@pytest.mark.parametrize("end", range(3))
def test_a_busy_bridge_does_not_hide_its_side(end):
    fleet = Tangle("d" * 12)
    fleet.busy = range(12)
    fleet.clock.run(3)
    fleet.join(clique(range(9)) | clique(range(9, 12)) | both([(9, end)]))
    keeps_spreading(fleet, 100 if FULL else 30)


def test_the_card_of_a_busy_craft_at_the_edge_leaves_it():
    fleet = Tangle("d" * 10)
    fleet.busy = range(10)
    fleet.join(clique(range(9)) | star(9, [2, 3, 4]))
    fleet.clock.run(8)
    fleet.restart(fleet.hosts[9])
    keeps_spreading(fleet, 20)


def test_a_craft_that_is_only_pulled_by_its_neighbour_pulls_back():
    """At once, and not only when the other has fallen silent."""
    fleet = Tangle("d" * 14)
    hub = fleet.hosts[0].craft
    leaf = next(c for c in range(1, 14) if c not in hub.overlay.links + hub.overlay.checked)
    fleet.join(clique(set(range(14)) - {leaf}) | both([(0, leaf)]))
    fleet.renew_roster(fleet.hosts[leaf])
    fleet.spreads(5)  # Silence takes 8 s from a heartbeat, which may be 3 s old.


def test_a_new_craft_is_the_only_link():
    fleet, sides = Tangle("d" * 12), clique(range(9)) | clique(range(9, 12))
    fleet.join(sides)
    fleet.pour(20, [10])
    fleet.clock.run(10)
    new = fleet.add()
    fleet.announce_roster(fleet.hosts[9])
    new.settings.seeds.append(fleet.hosts[9].address)
    fleet.join(sides | star(12, [0, 9, 10, 11]))
    fleet.spreads(30)


@pytest.mark.parametrize("size", [30, pytest.param(90, marks=pytest.mark.long)])
@pytest.mark.long
def test_a_hub_that_has_restarted_serves_all(size):
    fleet = Tangle("d" * size)
    fleet.busy = [1]
    fleet.clock.run(3)
    fleet.join(clique(range(3)))
    fleet.clock.run(5)
    fleet.busy = ()
    fleet.clock.run(8)
    fleet.hosts[0].write_checkpoint()
    fleet.restart(fleet.hosts[0])
    fleet.join(clique(range(3)) | star(0, range(3, size)))
    keeps_spreading(fleet, 15)


@pytest.mark.long
def test_a_hub_that_many_depend_on_takes_one_more_link():
    fleet, before = Tangle("d" * 17), star(0, range(1, 14)) | clique(range(14, 17))
    fleet.join(before)
    fleet.pour(5, range(14, 17))
    fleet.clock.run(200)
    fleet.join(before | both([(0, 14)]))
    fleet.spreads(30)


def test_a_lone_link_is_found_although_its_first_pings_are_lost():
    fleet, lost = Tangle("d" * 14), []

    def drops(source, target, message):
        crosses = (source, target) == (fleet.hosts[0].address, fleet.hosts[7].address)
        return crosses and len(lost) < 6 and not lost.append(message)

    fleet.network.drops = drops
    fleet.join(clique(range(7)) | clique(range(7, 14)) | both([(0, 7)]))
    fleet.renew_roster(fleet.hosts[10])
    fleet.spreads(30)
    assert len(lost) == 6


@pytest.mark.long
def test_lone_links_in_a_line_are_kept():
    fleet, groups = Tangle("d" * 20), [range(first, 20, 4) for first in range(4)]
    lone = both((a[0], b[-1]) for a, b in pairwise(groups))
    fleet.join(lone | {way: its for group in groups for way, its in clique(group).items()})
    fleet.spreads(30)
    fleet.clock.run(20)
    keeps_spreading(fleet, 300 if FULL else 100, within_s=10)


def test_a_summary_that_only_the_repeat_of_a_pull_brought_is_sent_again():
    """The asker takes the first reply, which was made before there was that summary."""
    fleet, replies = Tangle("ddd"), []
    fleet.join({})
    source, asker = (host.craft for host in fleet.hosts[:2])
    for entry in source.replica.slots:
        asker.replica.offer(entry.register)
    source.peers.parcels.send_numbered = lambda _, news, *__: replies.append(news)

    def pull(base):
        message, vector = base.pull_to(
            asker.replica.keys, asker.replica.epochs, asker.replica.marks
        )
        source.receive(asker.me, "elsewhere", wire.encode(message))
        return vector, [whole.key for whole in replies[-1].wholes]

    empty = Vector.empty(-1)
    vector, wholes = pull(empty)
    source.replica.offer(new := versions(1)[1])
    assert (wholes, pull(empty)[1], pull(vector)[1]) == ([], [new.key], [new.key])


@pytest.mark.long
@pytest.mark.parametrize("left", [{}, {(12, 3): Weather()}, EDGE])
def test_gateways_that_met_by_radio_use_their_direct_link(left):
    fleet = Tangle("".join("dg"[craft in (3, 12)] for craft in range(16)), whole_bytes=11_000)
    sites = clique(range(8)) | clique(range(8, 16))
    fleet.join(sites, both([(3, 12)]))
    fleet.clock.run(15)
    fleet.join(sites, left)
    fleet.pour(100, [0, 1, 2, 13, 14, 15])
    fleet.join(sites | both([(3, 12)]), left)
    fleet.spreads(30)


@pytest.mark.long
@pytest.mark.parametrize("seed", range(3))
def test_a_radio_that_was_twice_out_of_range_catches_up(seed):
    fleet, batches = Tangle("r" * 7, seed), 0
    for absent, present in ((70, 2), (50, 0)):
        fleet.join({}, clique(range(6)))
        for _ in range(absent):
            fleet.save(*fleet.hosts[:6])
        fleet.clock.run(0 if present else 13)
        fleet.join({}, clique(range(7)))
        fleet.spreads(30)
        for _ in range(present):
            fleet.save(*fleet.hosts[:6])
        batches += 6 * (absent + present)
    assert sum(summary.n for summary in fleet.hosts[6].craft.replica.summaries.values()) == batches


@pytest.mark.long
@pytest.mark.parametrize("seed", range(3))
def test_neighbours_that_do_not_hear_a_craft_do_not_starve_its_bridge(seed):
    fleet = Tangle("r" * 9, seed)
    groups = clique(range(6), loss=0.15) | clique(range(6, 9), loss=0.15)
    apart = {way: its for way, its in groups.items() if way not in star(0, [4, 5])}
    one_way = apart | {(deaf, 0): Weather(loss=0.15) for deaf in (4, 5)}
    fleet.busy = range(9)
    for air, span_s in ((groups, 15), (apart, 10), (one_way, 22)):
        fleet.join({}, air)
        fleet.clock.run(span_s)
    fleet.join({}, one_way | both([(0, 6)], loss=0.15))
    fleet.spreads(30)


@pytest.mark.long
@pytest.mark.parametrize("seed", range(3))
def test_a_returning_bridge_on_a_lossy_radio_soon_brings_news_of_the_far_side(seed):
    fleet, east = Tangle("r" * 14, seed), clique(range(11, 14), loss=0.15)
    fleet.busy = [1, 12]
    fleet.join({}, clique(range(1, 11), loss=0.15) | east)
    fleet.clock.run(12)
    fleet.join({}, clique(range(11), loss=0.15) | east)
    fleet.clock.run(5)
    fleet.join({}, clique(range(11), loss=0.15) | east | both([(0, 11)], loss=0.15))
    fleet.spreads(15)


@pytest.mark.long
@pytest.mark.parametrize(("loss", "busy"), [(0.3, ()), (0.15, range(8)), (0.3, range(8))])
def test_long_summaries_cross_a_lossy_radio_also_while_they_change(loss, busy):
    fleet = Tangle("r" * 8, whole_bytes=11_000)
    fleet.join({}, clique(range(4)) | clique(range(4, 8)))
    fleet.pour(150, range(8))
    fleet.busy = busy
    fleet.join({}, clique(range(8), loss=loss))
    fleet.spreads(30)


@pytest.mark.parametrize("loss", [0, 0.15])
def test_a_chain_of_slow_links_agrees_in_30_s(loss):
    fleet = Tangle("d" * 10, whole_bytes=11_000)
    fleet.join(clique(range(3)))
    fleet.pour(60, range(3))
    fleet.join(clique(range(3)) | both(pairwise(range(2, 10)), 2.0, loss))
    fleet.spreads(30)


@pytest.mark.long
@pytest.mark.parametrize("seed", range(3))
def test_many_deaf_radios_do_not_starve_a_bridge(seed):
    fleet, live = Tangle("r" * 12, seed, whole_bytes=2000), range(6)
    sides = clique(range(3), loss=0.1) | clique(range(3, 6), loss=0.1)
    deaf = {(craft, end): Weather(loss=0.1) for craft in range(6, 12) for end in (0, 3)}
    fleet.join({}, sides | deaf)
    fleet.pour(80, live)
    fleet.busy = live
    fleet.clock.run(15)
    fleet.join({}, sides | deaf | both([(0, 3)], loss=0.1))
    fleet.spreads(30, among=live)


@known("a stream settles after 6 s of quiet")
def test_all_keep_one_digest_from_5_s_after_the_last_batch():
    fleet = Tangle("dddd")
    fleet.save(*fleet.hosts)
    began = fleet.clock.now
    fleet.settle(8, finely=True)
    assert fleet.clock.now - began <= 5
