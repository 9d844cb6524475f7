"""The modelled channel has collisions, and senders who listen first."""

from wakemap.lab.channel import Channel
from wakemap.lab.dst.world import Clock


def test_hidden_senders_collide_and_those_in_range_wait():
    clock, got = Clock(1), {}
    channel = Channel(clock, [[0, 1], [0, 1, 2], [1, 2]], 500, 0)
    for senders, heard in (((0, 2), {0: [], 2: []}), ((0, 1), {0: [1], 1: [0, 2]})):
        got.clear()
        for sender in senders:
            channel.send(sender, 500, lambda readers, sender=sender: got.update({sender: readers}))
            clock.run(0.004)
        clock.run(1)
        assert got == heard
