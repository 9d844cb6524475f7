"""Slow radios: craft find turns by themselves, and what outlasts a turn still arrives."""

from itertools import pairwise
from math import inf
from random import Random

import pytest
from replication.test_fleet_life import load

from wakemap.lab.channel import Channel
from wakemap.lab.dst.fleet import Fleet
from wakemap.lab.dst.flights import sectors
from wakemap.replication.spread import airtime, frames
from wakemap.replication.spread.outbox import Outbox
from wakemap.replication.spread.turns import FRAME_BYTES
from wakemap.replication.state.registers import Summary
from wakemap.replication.state.streams import FIRST_STREAM_KEY

SIZE = 30


def on_a_channel(kbit, loss):
    """Each craft's clock starts elsewhere. It drifts as a cheap crystal does, and not by 5%."""
    in_range = sectors(SIZE, 12, 1)
    fleet = Fleet(SIZE, in_range=in_range)
    near = [[b for b in range(SIZE) if a == b or in_range(a, b)] for a in range(SIZE)]
    channel = Channel(fleet.clock, near, kbit, loss)

    def broadcast(craft, source, frame, audience):
        def sent(readers):
            for reader in readers:
                if radio := fleet.network.radios.get(fleet.hosts[reader].address):
                    radio(craft, source, frame, reader in audience)

        channel.send(craft, len(frame) + airtime.HEADER_BYTES, sent)

    fleet.network.broadcast = broadcast
    for host in fleet.hosts:
        host.crash()
        host._rate = 1 + fleet.clock.random.uniform(-50e-6, 50e-6)
        host.boot()
    fleet.checker.on_step = lambda *_: None
    fleet.checker.on_outcome = lambda _, call, outcome: setattr(call, "outcome", outcome)
    return fleet, channel


def in_turns(fleet):
    return sum(host.craft._radio._turns.kept for host in fleet.hosts)


def test_craft_find_turns_in_which_a_backlog_does_not_collide():
    fleet, channel = on_a_channel(500, 0.02)
    fleet.clock.run(15)
    load(fleet, 25)
    assert in_turns(fleet) == SIZE
    long = [
        Summary(
            FIRST_STREAM_KEY * (2 + i) + 999, 1, 1, (0, 1), (0, 1), 1, (), Random(i).randbytes(2000)
        )
        for i in range(8)
    ]
    for summary, host in zip(long, fleet.hosts[::3], strict=False):
        host.step(lambda craft, summary=summary: craft.replica.offer(summary))
    channel.copies = channel.lost = 0
    held = [host.craft.replica.summaries for host in fleet.hosts]
    assert fleet.clock.run_until(lambda: all(h.get(s.key) == s for h in held for s in long), 30)
    assert channel.lost / channel.copies < 0.04


def test_loss_on_a_fast_channel_brings_no_turns():
    fleet, _ = on_a_channel(0, 0.15)
    fleet.clock.run(15)
    load(fleet, 20)
    assert in_turns(fleet) == 0


@pytest.mark.parametrize("room", [300, 437, 1500, inf])
def test_parts_of_any_size_cross_turns_and_the_tag_follows_its_change(room):
    random, outbox, reader = Random(1), Outbox(7), frames.Assembly()
    change = frames.Change(7, random.randbytes(900), b"")
    parts = [frames.Snapshot(1, random.randbytes(size), b"") for size in (5000, 3, 70, 333, 1140)]
    for part in (*parts, change):
        outbox.add(frames.encode_part(part))
    outbox.follow(frames.encode_part(change), 8)
    read, serials = [], []
    while sent := outbox.take(b"", room):
        assert sum(len(frame) - 4 + FRAME_BYTES for frame, _ in sent) <= room
        for frame, _ in sent:
            tag, serial, _, its = frames.decode(frame)
            assert tag == 7 + (change in read) and len(frame) <= frames.ROOM_BYTES + 4
            read += [reader.add(0, p) if isinstance(p, frames.Piece) else p for p in its]
            serials.append(serial)
    assert all(read.count(part) == 1 for part in (*parts, change))
    assert all((b - a) % frames.SERIALS == 1 for a, b in pairwise(serials))


def test_pieces_add_up_however_they_were_cut():
    part, reader = frames.Snapshot(1, Random(1).randbytes(1000), b""), frames.Assembly()
    encoded = frames.encode_part(part)
    halves = frames.cut(encoded, 600)[0], frames.cut(encoded, 300)[1]
    first, last = frames.decode(frames.encode(0, 0, b"", [*halves]))[3]
    assert reader.add(0, first) is None
    assert reader.add(0, last) == part
