"""A retirement along a line of radios, where each craft's two neighbours cannot hear each other."""

from functools import partial

import pytest
from node.test_group import Air, seed_secrets

from wakemap.lab.channel import Channel
from wakemap.lab.dst.world import Clock
from wakemap.node.links.group import Core, Group
from wakemap.replication.spread.airtime import Radio
from wakemap.replication.spread.broadcast import STRAY

CRAFT, LOSS, UDP_BYTES = 9, 0.1, 28


def seconds_to_change_the_key(folder, kbit, seed):
    """From the retirement at one end until every member understands both of its neighbours."""
    air, clock, understood = Air(folder, CRAFT), Clock(seed), set()
    members, beat_s = air.ends[:-1], Radio(kbit, UDP_BYTES).beat_s(CRAFT, crowd=3)
    near = [[j for j in (i - 1, i + 1) if 0 <= j < len(members)] for i in range(len(members))]
    channel = Channel(clock, near, kbit, LOSS)

    def deliver(sender, packet, readers):
        for reader in readers:
            end = members[reader]
            if end.group.receive(packet, clock.now) and end.roster.roster.retired:
                understood.add((sender, reader))

    def emit(sender, packet):
        channel.send(sender, len(packet) + UDP_BYTES, partial(deliver, sender, packet))

    def beat(end):
        end.group.broadcast(bytes(100), clock.now)
        clock.after(beat_s * clock.random.uniform(1 - STRAY, 1 + STRAY), partial(beat, end))

    def tick(end):
        end.group.tend(clock.now)
        clock.after(0.1, partial(tick, end))

    for craft, end in enumerate(members):
        roster, write = partial(getattr, end, "roster"), end.records.__setitem__
        core = Core(roster, end.tell, None, None, write, lambda *_: True)
        end.group = Group(end.bundle, core, end.records, partial(emit, craft), kbit, clock.random)
        clock.after(beat_s * clock.random.random(), partial(beat, end))
        clock.after(0.1 * clock.random.random(), partial(tick, end))
    clock.run(began_s := 20)
    air.retire(CRAFT - 1, members[-1])
    clock.run_until(lambda: len(understood) == sum(map(len, near)), 600)
    return clock.now - began_s


@pytest.mark.parametrize("kbit", [300, 64])
@pytest.mark.parametrize("seed", range(10))
def test_a_line_of_radios_has_its_new_key_in_30_s(tmp_path, monkeypatch, kbit, seed):
    seed_secrets(monkeypatch)
    assert seconds_to_change_the_key(tmp_path, kbit, seed) <= 30
