"""How often craft pull."""

import pytest
from replication.test_fleet_life import busy_fleet, load

from wakemap.lab.dst.world import Weather
from wakemap.replication import wire


def pulls(fleet, seconds):
    """How many each craft makes a second."""
    counted = []

    def count(source, target, message):
        counted.append(isinstance(message, wire.Pull))
        return False

    fleet.network.drops = count
    load(fleet, seconds)
    return sum(counted) / seconds / len(fleet.hosts)


def spreads(fleet, hosts, within_s):
    return fleet.clock.run_until(
        lambda: not any(fleet.checker.missing(host.craft) for host in hosts), within_s
    )


@pytest.fixture
def fleet():
    fleet = busy_fleet(24)
    load(fleet, 10)
    return fleet


@pytest.mark.long
def test_a_batch_reaches_all_within_a_second_on_few_pulls(fleet):
    assert 5 < pulls(fleet, 5) < 8
    for _ in range(10):
        fleet.save(fleet.hosts[0])
        assert spreads(fleet, fleet.hosts, 1.0)


@pytest.mark.long
@pytest.mark.parametrize("weather", [Weather(delay_s=0.04), Weather(loss=0.15)])
def test_pulls_keep_their_pace_on_slow_or_lossy_links(fleet, weather):
    fleet.network.set_weather(weather)
    load(fleet, 4)
    assert pulls(fleet, 5) > 5


def test_craft_that_die_hold_nobody_up_for_long(fleet):
    origin = fleet.hosts[0]
    keepers = origin.craft.face.keepers
    assert spreads(fleet, fleet.hosts, 1.0)
    for host in [host for host in fleet.hosts[1:] if host.me not in keepers][:3]:
        host.crash()
    fleet.save(origin)
    assert spreads(fleet, [host for host in fleet.hosts if host.craft], 1.5)
