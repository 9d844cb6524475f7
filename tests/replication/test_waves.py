"""Held pulls: what they save, and that nothing else suffers for it."""

from collections import Counter

import pytest
from replication.test_fleet_life import busy_fleet, load

from wakemap.lab.dst.world import Weather
from wakemap.replication import wire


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


def test_craft_short_of_processor_time_pull_less_often_and_still_agree(fleet):
    fleet.network.set_weather(Weather(delay_s=0.06))
    for host in fleet.hosts:
        host.craft.io.strain_s = 0.06
    load(fleet, 4)
    assert 1.5 < pulls(fleet, 5).total() < 2.5
    fleet.save(*fleet.hosts)
    fleet.settle()


def test_craft_that_die_with_pulls_in_hand_hold_nobody_up_for_long(fleet):
    origin = fleet.hosts[0]
    (stream,) = fleet.sensors[0].token
    keepers = origin.craft.replica.summaries[stream].keepers
    assert spreads(fleet, fleet.hosts, 1.0)
    for host in [host for host in fleet.hosts[1:] if host.me not in keepers][:3]:
        host.crash()
    fleet.save(origin)
    assert spreads(fleet, [host for host in fleet.hosts if host.craft], 1.5)
