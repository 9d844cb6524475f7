"""Snapshots and watches, on a stand-in for the replica."""

import asyncio
from itertools import permutations
from types import SimpleNamespace

import msgspec
import numpy as np
import pytest
import uvloop
from calls import rows
from node.read_replica import A, B, Replica, next_event, watching

from wakemap import model
from wakemap.area import Area
from wakemap.node import shapes
from wakemap.node.reading.tokens import Tokens
from wakemap.node.writing import batches
from wakemap.replication import joined, owner, stream_name


def test_a_watch_names_only_its_streams_and_only_when_their_counts_change():
    async def scenario():
        replica = Replica()
        replica.publish({A: 1, B: 4})
        async with watching(replica, f"?stream=junk,-,{stream_name(B)}") as (reader, _):
            assert await next_event(reader) == {stream_name(B): 4}
            replica.publish({A: 2, B: 4})
            replica.publish({B: 5})
            assert await next_event(reader) == {stream_name(B): 5}

    uvloop.run(scenario())


def test_a_watch_tells_thousands_of_finished_streams_in_several_events():
    async def scenario():
        replica, crafts, rounds = Replica(), range(4, 9), range(1, 1502)
        replica.craft.counts_since = lambda craft, first: {
            joined(craft, round_, 1): 2 for round_ in rounds if round_ >= first
        }
        replica.publish({joined(c, 1501, 1): 2 for c in crafts}, before=1501, finished=3000)
        since, sizes, told = {joined(craft, 1, 1): 2 for craft in crafts}, [], {}
        async with watching(replica, since=since, limit=1 << 20) as (reader, _):
            while len(told) < 5 * 1500:
                sizes.append(len(event := await next_event(reader)))
                told |= event
        assert sizes == [3000, 3000, 1500]

    uvloop.run(scenario())


def test_a_snapshot_names_the_craft_that_have_rows_off_the_map_or_have_lost_detail():
    async def scenario():
        replica = Replica()
        replica.publish({A: 1}, unmapped_rows=7)
        replica.publish({B: 4})
        before = replica.views.snapshot()
        replica.publish({B: 4}, is_coarse=True)
        after = replica.views.snapshot()
        assert (before.off_map, before.coarse, after.coarse) == ({owner(A): 7}, [], [owner(B)])
        assert before.fields["digest"] != after.fields["digest"]

    uvloop.run(scenario())


def test_every_read_names_a_craft_of_which_it_leaves_a_summary_out():
    async def scenario():
        replica = Replica()
        replica.publish({B: 4})
        before = replica.views.snapshot()
        replica.publish({B: 4}, leaves_out=True)
        after = replica.views.snapshot()
        replies = (shapes.Flows(**its.fields, period="all", flows={}) for its in (before, after))
        said = [msgspec.to_builtins(reply).get("left_out") for reply in replies]
        assert said == [None, [after.roster.name(owner(B))]]
        assert before.fields["digest"] != after.fields["digest"]

    uvloop.run(scenario())


@pytest.mark.parametrize(
    ("http", "body"),
    [
        ("1.0", b':\n\ndata: {"version":{"001-0000000005":1}}\n\n'),
        ("1.1", b'3\r\n:\n\n\r\n28\r\ndata: {"version":{"001-0000000005":1}}\n\n\r\n0\r\n\r\n'),
    ],
)
def test_a_watch_ends_without_an_event_once_the_craft_stops_answering(http, body):
    async def scenario():
        replica = Replica()
        async with watching(replica, http=http) as (reader, _):
            replica.publish({A: 1})
            replica.craft.ready = False
            replica.publish({A: 2})
            assert await reader.readexactly(len(body)) == body

    uvloop.run(scenario())


def test_a_caller_that_stops_reading_holds_little_and_then_gets_the_newest_counts():
    async def scenario():
        replica = Replica()
        async with watching(replica) as (reader, transport):
            for n in range(1, 50_001):
                replica.publish({A: n})
                if n % 100 == 0:
                    await asyncio.sleep(0)
            assert 0 < transport.get_write_buffer_size() < 100_000
            counts = [0]
            while counts[-1] < 50_000:
                counts.append((await next_event(reader))[stream_name(A)])
            assert counts == sorted(set(counts)) and len(counts) < 25_000

    uvloop.run(scenario())


def test_an_own_token_goes_undecoded():
    replica = Replica()
    replica.publish({A: 3})
    token = replica.views.snapshot().fields["token"]
    replica.publish({A: 4, B: 1})
    assert replica.views.surely_covers(token)
    assert not replica.views.surely_covers(Tokens(b"secret").token({A: 5}))


def test_a_snapshot_of_two_histories_counts_each_call_and_row_once():
    replica, twin = Replica(), A + (1 << 16)
    replica.publish({B: 2})
    alone = replica.views.snapshot()
    both = {"version": {A: 5, twin: 3}, "before": 4, "finished": 10, "repeats": 2}
    replica.publish({A: 5}, **both, batches=16, unmapped_rows=7)
    snapshot = replica.views.snapshot()
    assert (snapshot.batches(), snapshot.rows, snapshot.totals) == (18, 2 + 5 + 7, None)
    assert snapshot.fields["finished"] == {"001": {"before": 4, "batches": 10}}
    assert model.Fuser().fuse(snapshot.bodies).other == snapshot.rows
    replica.publish({A: 12}, **both, batches=16)
    mended = replica.views.snapshot()
    assert (mended.rows, len(mended.bodies)) == (snapshot.rows, 2)
    assert len({each.fields["digest"] for each in (alone, snapshot, mended)}) == 3


def test_totals_are_the_same_to_the_last_digit_in_whatever_order_the_heads_came():
    """Cells are rounded, so the order matters only for unequal ones, after a restore."""
    rng, bodies, found = np.random.default_rng(1), {}, set()
    for craft in range(5):
        learner, seconds = model.Learner(), np.geomspace(0.02, 120, 200)
        x, vx = np.sort(rng.uniform(0, 40_000, 200)), seconds / 3 + rng.random(200)
        columns = rows(200, x=x.tolist(), vx=vx.tolist(), seconds=seconds.tolist())
        for minute in range(0, 20, 2):
            columns |= {"t": [1.7e9 + 60 * minute] * 200, "track": [*range(200)]}
            bodies[5 << 16 | craft] = learner.fold(batches.read(columns, Area(), 200))
            learner = model.Learner.resume(bodies[5 << 16 | craft])
    for order in permutations(bodies):
        replica = Replica()
        for stream in order:
            heads = (SimpleNamespace(stream=stream, body=bodies[stream], settled=True),)
            replica.publish({stream: 1}, heads=heads, mapped=heads)
            snapshot = replica.views.snapshot()
        found.add((snapshot.fields["digest"], snapshot.totals))
    assert len(found) == 1
    assert snapshot.totals.cells[0] > 0


def test_a_snapshot_has_nothing_of_a_craft_s_earlier_readings():
    replica = Replica()
    replica.publish({A: 1}, before=3, finished=40)
    assert replica.views.snapshot().batches() == 41
    replica.publish({A: 2})
    assert replica.views.snapshot().batches() == 2


def test_a_read_shows_what_its_craft_has_just_called_saved_for_another():
    replica = Replica()
    replica.views.shared()
    replica.publish({B: 1})
    assert replica.views.shared().batches() == 0
    replica.craft.vouched = replica.craft.changes
    assert replica.views.shared().batches() == 1
