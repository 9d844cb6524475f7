"""A large fleet does not crowd round a slow craft, and still finds a lone link."""

from dataclasses import replace
from itertools import permutations
from unittest.mock import Mock

import pytest

from wakemap.lab.dst.fleet import Fleet
from wakemap.replication import wire
from wakemap.replication.members.overlay import RINGS
from wakemap.replication.spread.bridges import Bridges

_OPEN = pytest.mark.xfail(reason="each may be on the smaller side of a cut", strict=True)
HALF_OFF = pytest.param(130, 60, marks=_OPEN)


def formed(size, seed):
    fleet = Fleet(size, seed)
    fleet.settle()
    return fleet


@pytest.mark.long
@pytest.mark.parametrize(("size", "off"), [(130, 0), (165, 55), HALF_OFF])
def test_few_pull_from_a_craft_that_answers_but_cannot_catch_up(size, off):
    fleet, askers = formed(size, 240670), set()
    slow = fleet.hosts[7]
    for host in fleet.hosts[size - off :]:
        host.crash()

    def drops(source, target, message):
        if target == slow.address and isinstance(message, wire.Pull):
            askers.add(source)
        return target == slow.address and isinstance(message, wire.News | wire.Fragment)

    fleet.network.drops = drops
    fleet.restart(slow)
    fleet.clock.run(20)
    assert not slow.craft.ready
    assert 0 < len(askers) <= 4 * RINGS
    fleet.mend()
    fleet.settle()


@pytest.mark.long
@pytest.mark.parametrize("few", [10, 25])
def test_the_smaller_side_finds_the_only_link_to_the_larger(few):
    fleet = formed(130, 240671)
    small, large = fleet.hosts[:few], fleet.hosts[few:]
    fleet.partition(small)
    fleet.clock.run(12)
    fleet.save(small[0], large[0])
    ends = {small[-1], large[-1]}
    across = ((a, b) for a, b in permutations(fleet.hosts, 2) if (a.me < few) != (b.me < few))
    fleet.cut(way for way in across if {*way} != ends)
    fleet.settle()


@pytest.mark.long
def test_a_craft_that_the_smaller_side_has_never_heard_of_may_be_the_only_link():
    fleet = formed(130, 240900)
    small = fleet.hosts[:8]
    fleet.clock.run(8)  # Until all have every address.
    fleet.partition(small)
    added = fleet.add()
    fleet.partition(small)
    added.settings = replace(added.settings, seeds=[fleet.hosts[8].address])
    added.crash()
    added.boot()
    fleet.clock.run(12)
    fleet.save(small[0], fleet.hosts[8])
    across = ((a, b) for a, b in permutations(fleet.hosts, 2) if (a in small) != (b in small))
    fleet.cut(way for way in across if {*way} != {small[-1], added})
    fleet.settle()


def test_an_asker_that_is_ahead_like_all_others_is_compared_with_one():
    class Ahead(dict):
        looks = 0

        def keys(self):
            Ahead.looks += 1
            return super().keys()

    bridges = Bridges(Mock(io=Mock(now=0.0)), Mock(links=[0]))
    for craft in [*range(1000)] * 2:
        bridges.on_shown(craft, Ahead({1: (0, 1)}))
    assert 1000 <= Ahead.looks <= 4 * 1000
