"""Craft learn apart, and then links that are narrow, long or uneven join them."""

from dataclasses import replace
from itertools import pairwise
from statistics import mean

import pytest
from open_bugs import known, require

from wakemap.lab.dst import toy
from wakemap.lab.dst.tangles import Tangle, clique
from wakemap.lab.dst.world import Weather
from wakemap.replication import wire
from wakemap.replication.members.paths import Paths, Times

WHOLE_BYTES = 11_000
POOR = {
    "narrow": Weather(0.001, 0, kbit=128),
    "narrow and long": Weather(0.5, 0, kbit=128),
    "lossy": Weather(0.3, 0, loss=0.05),
    "reordering": Weather(0.05, 0.5, loss=0.05),
}


def links(pairs, weather):
    return {way: weather for a, b in pairs for way in ((a, b), (b, a))}


def crossings(name, seed):
    """How often a backlog crosses one poor link, which it must in 30 s."""
    fleet = Tangle("d" * 12, seed, whole_bytes=WHOLE_BYTES)
    sites = clique(range(6)) | clique(range(6, 12))
    fleet.join(sites)
    fleet.pour(150, range(12))
    fleet.join(sites | links([(0, 6)], POOR[name]))
    fleet.network.sent_bytes.clear()
    fleet.spreads(30)
    crossed = fleet.network.sent_bytes[fleet.hosts[0].address, fleet.hosts[6].address]
    return crossed / (6 * WHOLE_BYTES)


@pytest.mark.long
@pytest.mark.parametrize("name", POOR)
def test_one_poor_link_carries_a_backlog_in_30_s_and_about_once(name):
    assert mean(crossings(name, seed) for seed in range(4 if name == "reordering" else 1)) < 2


@pytest.mark.long
@known("on a link that reorders by half a second, fragments that are only late are sent again")
def test_no_backlog_crosses_a_reordering_link_twice():
    """About one in twelve does, so this stops at the first."""
    for seed in range(48):
        require((times := crossings("reordering", seed)) < 3)
        assert times < 2


def hub(name, seed):
    """Of twelve leaves, which have the same news by threes."""
    fleet = Tangle("d" * 13, seed, whole_bytes=WHOLE_BYTES)
    groups = (clique(range(first, last)) for first, last in pairwise(range(1, 14, 3)))
    fleet.join({way: its for group in groups for way, its in group.items()})
    fleet.pour(70, range(1, 13))
    fleet.join(links([(0, leaf) for leaf in range(1, 13)], POOR[name]))
    return fleet


@pytest.mark.long
def test_a_hub_on_reordering_links_serves_all_in_30_s():
    hub("reordering", 0).spreads(30)


@pytest.mark.long
@pytest.mark.parametrize("seed", range(4))
def test_a_hub_on_narrow_and_long_links_serves_all_in_30_s(seed):
    assert hub("narrow and long", seed).spreads(30) <= 30


@pytest.mark.long
@pytest.mark.parametrize(("seed", "padded"), [(0, False), (1, False), (0, True), (1, True)])
def test_a_bridge_that_is_offered_more_than_it_carries_wastes_little(seed, padded, monkeypatch):
    """Each side makes 48 kbit/s of steps, and ends with 80 kB of wholes: 27 s of this bridge."""

    def diff(old, new):
        padding = 1500 if old else min(1600 * toy.size(new), 20_000)
        return toy._diff(old, new, padding=padding * padded)

    monkeypatch.setattr(toy, "bulky", lambda _: replace(toy.CODEC, diff=diff))
    fleet, thin = Tangle("d" * 8, seed), links([(0, 4)], Weather(0.15, 0, kbit=24, queue_s=2))
    fleet.join(clique(range(4)) | clique(range(4, 8)) | thin)
    fleet.clock.run(12)
    fleet.busy = range(8)
    fleet.clock.run(60)
    fleet.busy = ()
    fleet.spreads(3 * 27)


@pytest.mark.long
@pytest.mark.parametrize("kbit", [256, 64])
def test_two_sites_whose_links_share_one_line_agree_in_30_s(kbit):
    fleet, sites = Tangle("d" * 12, whole_bytes=2000), clique(range(6)) | clique(range(6, 12))
    fleet.busy = range(12)
    fleet.join(sites)
    fleet.clock.run(20)
    across = (way for way in clique(range(12)) if way not in sites)
    fleet.join(sites | {(a, b): Weather(0.15, 0, kbit=kbit, line=str(a < b)) for a, b in across})
    fleet.spreads(30)


def paths_after(arrivals, least_s):
    paths = Paths(lambda _: Times(least_s, 2 * least_s))
    for before, now in pairwise([None, *arrivals]):
        paths.on_fragment("far", now, before, together=True)
    return paths


def test_a_window_covers_the_round_trip_of_a_narrow_link():
    arrivals = [0.08 * fragment for fragment in range(20)]
    assert paths_after(arrivals, 0.02).window("far") <= 2
    assert 1.0 <= paths_after(arrivals, 1.0).window("far") * 0.08 <= 2.0


def test_a_fragment_that_was_overtaken_does_not_make_the_radio_look_narrow():
    assert not paths_after([0.3, 0.302, 0.6, 0.9], 0.3).are_narrow


def test_a_craft_that_took_a_whole_serves_one_that_is_close_behind_with_steps():
    fleet = Tangle("dddd", whole_bytes=2000)
    fleet.join(clique([0, 1, 2]))
    fleet.pour(100, [0])
    fleet.clock.run(2)
    (stream,) = (key for key in fleet.hosts[0].craft.replica.summaries if not key & 0xFFFF)
    taker = fleet.hosts[3].craft.replica
    fleet.join(clique(range(4)))
    goal = fleet.hosts[0].craft.replica.entries[stream]
    assert fleet.clock.run_until(lambda: taker.version(stream) == (goal.epoch, goal.n), 3)
    wanted = goal.epoch, 2 * (goal.n - 3)
    assert len(steps := goal.steps_from(*wanted)) == 3
    assert taker.entries[stream].steps_from(*wanted) == steps


def test_a_long_bridge_that_grows_seven_times_as_long_carries_on():
    fleet = Tangle("dddd")
    fleet.busy = [0]
    for delay_s in (0.15, 1.0):
        fleet.join(clique(range(3)) | links([(0, 3)], Weather(delay_s, 0)))
        fleet.clock.run(15)
        fleet.spreads(10)


def test_a_long_bridge_that_grows_longer_is_still_pulled():
    """Pulls that went at its old pace would each be forgotten before their replies came."""
    fleet = Tangle("dddd")
    fleet.busy = [0]
    fleet.join(clique(range(3)) | links([(0, 3)], Weather(0.15, 0)))
    fleet.clock.run(30)
    fleet.network.drops = lambda _, __, message: isinstance(message, wire.Ping)  # They time it too.
    fleet.join(clique(range(3)) | links([(0, 3)], Weather(0.6, 0)))
    fleet.clock.run(5)
    fleet.spreads(10)
