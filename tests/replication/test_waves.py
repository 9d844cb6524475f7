"""Held pulls: what they save, and that nothing else suffers for it."""

from collections import Counter

import pytest
from msgspec import Struct, msgpack
from replication.test_fleet_life import busy_fleet, load

from wakemap.lab.dst.world import Weather
from wakemap.replication import wire
from wakemap.replication.vectors import Vector


def pulls(fleet, seconds):
    """How many each craft makes a second, by whether they may be held."""
    counted = Counter()

    def count(source, target, message):
        if isinstance(message, wire.Pull):
            counted["held" if message.hold_ms else "prompt"] += 1 / seconds / len(fleet.hosts)
        return False

    fleet.network.drops = count
    load(fleet, seconds)
    return counted


def spreads(fleet, hosts, within_s):
    return fleet.clock.run_until(
        lambda: not any(fleet.checker.missing(host.craft) for host in hosts), within_s
    )


@pytest.fixture
def fleet():
    fleet = busy_fleet(24)
    load(fleet, 10)
    return fleet


def test_fast_links_need_fewer_pulls(fleet):
    counted = pulls(fleet, 5)
    assert counted["prompt"] < 0.2
    assert 3 < counted["held"] < 5.5
    for _ in range(10):
        fleet.save(fleet.hosts[0])
        assert spreads(fleet, fleet.hosts, 1.0)


@pytest.mark.parametrize("weather", [Weather(delay_s=0.04), Weather(loss=0.15)])
def test_pulls_are_not_held_on_slow_or_lossy_links(fleet, weather):
    fleet.network.set_weather(weather)
    load(fleet, 4)
    counted = pulls(fleet, 5)
    assert counted["held"] < 0.2
    assert counted["prompt"] > 5


def test_craft_that_die_with_pulls_in_hand_hold_nobody_up_for_long(fleet):
    origin = fleet.hosts[0]
    (stream,) = fleet.sensors[0].token
    keepers = origin.craft.replica.summaries[stream].keepers
    assert spreads(fleet, fleet.hosts, 1.0)
    for host in [host for host in fleet.hosts[1:] if host.me not in keepers][:3]:
        host.crash()
    fleet.save(origin)
    assert spreads(fleet, [host for host in fleet.hosts if host.craft], 1.5)


class ReleasedPull(Struct, array_like=True, tag=2, omit_defaults=True):
    base: int
    names: list[tuple[int, int, int]]
    counts: bytes
    lanes: int = wire.ALL_LANES


class ReleasedNews(Struct, array_like=True, tag=3):
    tag: int
    extent: int
    index: bytes
    steps: bytes
    wholes: list


def test_a_craft_that_knows_no_waves_reads_the_messages_and_agrees_on_tags():
    empty = Vector.empty(-1)
    pull, vector = empty.pull_to(empty.keys, empty.epochs, empty.counts)
    pull.hold_ms = 300
    as_understood = msgpack.encode(msgpack.decode(wire.encode(pull), type=ReleasedPull))
    assert empty.after(pull).tag == empty.after(wire.decode(as_understood)).tag == vector.tag
    news = wire.News(vector.tag, wire.Extent.ALL, b"", b"", [], wire.Wave(200, 1))
    as_understood = msgpack.encode(msgpack.decode(wire.encode(news), type=ReleasedNews))
    assert wire.decode(as_understood) == wire.News(vector.tag, wire.Extent.ALL, b"", b"", [])
