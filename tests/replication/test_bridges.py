"""Any chain of direct links brings agreement within a bound."""

from itertools import product
from random import Random

import pytest
from replication.script import Script

from wakemap.replication.effects import Effects
from wakemap.replication.members.peers import Peers


@pytest.mark.long
@pytest.mark.parametrize(("size", "beyond"), [(30, 1), (30, 15), (45, 3)])
@pytest.mark.parametrize("linked_after_s", [0, 7, 13.5])
def test_a_lone_link_is_found_within_one_sweep(size, beyond, linked_after_s):
    s = Script(size)
    far, near = s.hosts[-beyond:], s.hosts[:-beyond]
    apart = {*product(near, far), *product(far, near)}
    s.cut(apart)
    s.wait(linked_after_s)
    s.retire(near[1].me, told=far[-1])
    bridge = s.clock.random.choice(near[2:]), far[0]
    s.cut(apart - {bridge, bridge[::-1]})
    falling_silent_s = max(8 - linked_after_s, 0)
    assert s.clock.run_until(
        lambda: all(host.craft.members.roster.retired for host in s.serving),
        falling_silent_s + 12 + 3 + 3,
    )


def test_a_straggler_from_an_old_address_does_not_hide_the_new_one():
    io = Effects(100.0, Random(0))
    peers = Peers(io)
    peers.heard(1, "old")
    peers.answered(1)
    peers.ask(1, peers.ping())
    io.now += 1
    peers.heard(1, "new")
    assert peers.address(1) == "new"
