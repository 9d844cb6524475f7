"""Snapshots, watches and the map's lifetime, on a stand-in for the replica."""

import asyncio
import json
import socket
import time
import weakref
from contextlib import asynccontextmanager
from dataclasses import replace
from itertools import permutations
from types import SimpleNamespace

import numpy as np
import pytest
import uvloop
from aiohttp import web
from calls import rows

from wakemap import model
from wakemap.area import Area
from wakemap.credentials import key_hash
from wakemap.node.api import server
from wakemap.node.api.watch import EventStream
from wakemap.node.reading import views
from wakemap.node.reading.tokens import Tokens
from wakemap.node.writing import batches
from wakemap.replication import Reading, joined, owner, stream_name
from wakemap.roster import Roster

A, B, RETIRED = 5 << 16 | 1, 9 << 16 | 1002, 3


class Replica:
    def __init__(self, **timing):
        self.readings, self.timing = {}, views.Timing(**timing)
        roster = Roster(1, (), frozenset({RETIRED}), operator_key_hashes=(key_hash("key"),))
        self.craft = SimpleNamespace(
            readings=self.readings, roster=roster, ready=True, me=1, changes=0, vouched=-1
        )
        self.recall = SimpleNamespace(keep=lambda: 0, has=lambda changes: True)
        self.views = views.Views(self.craft, Tokens(b"secret"), timing=self.timing)

    def publish(self, counts, **fields):
        for stream, n in counts.items():
            heads = (
                SimpleNamespace(stream=stream, body=model.only_counted(b"", n), settled=False),
            )
            reading = Reading({stream: n}, 0, 0, n, 0, heads, heads, 0, {stream: n})
            self.readings[owner(stream)] = replace(reading, **fields)
        self.views.on_advanced(set(counts))


@asynccontextmanager
async def watching(replica, query="", http="1.1", since=None, limit=1 << 16):
    """Gives the reader of the reply's body, and the craft's end of the connection."""
    transports = []

    async def handler(request):
        transports.append(request.transport)
        watch = EventStream(
            request, replica.craft, replica.views, replica.recall, Tokens(b""), since
        )
        replica.views.watchers.add(watch.note)
        return await watch.serve()

    app, listener = web.Application(), server.listen("127.0.0.1", 0)
    listener.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 4096)
    app.router.add_get("/", handler)
    async with server.serving(app, listener, None), asyncio.timeout(30):
        reader, writer = await asyncio.open_connection(*listener.getsockname(), limit=limit)
        head = f"GET /{query} HTTP/{http}\r\nHost: craft\r\nAuthorization: Bearer key\r\n\r\n"
        writer.write(head.encode())
        await reader.readuntil(b"\r\n\r\n")
        yield reader, transports[0]
        writer.close()


async def next_event(reader):
    await reader.readuntil(b"data: ")
    return json.loads(await reader.readline())["version"]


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
    assert (snapshot.batches(), snapshot.count(), snapshot.totals) == (18, 2 + 5 + 7, None)
    assert snapshot.fields["finished"] == {"001": {"before": 4, "batches": 10}}
    assert model.Fuser().fuse(snapshot.bodies).other == snapshot.count()
    replica.publish({A: 12}, **both, batches=16)
    mended = replica.views.snapshot()
    assert (mended.count(), len(mended.bodies)) == (snapshot.count(), 2)
    assert len({each.fields["digest"] for each in (alone, snapshot, mended)}) == 3


def test_a_map_that_nobody_reads_is_dropped_and_built_again(monkeypatch):

    class Fuser:
        def __init__(self, land):
            pass

        def fuse(self, bodies, generations):
            return self

    monkeypatch.setattr(model, "Fuser", Fuser)

    async def scenario():
        replica = Replica(forget_after_s=0.01)
        first = await replica.views.with_map(lambda _, fleet_map: weakref.ref(fleet_map))
        async with asyncio.timeout(30):
            while first():
                await asyncio.sleep(0.01)
        assert isinstance(await replica.views.with_map(lambda _, fleet_map: fleet_map), Fuser)

    uvloop.run(scenario())


@pytest.fixture
def fused(monkeypatch):
    """Counts fuses. A map is nothing but its number."""
    maps = []
    fuser = SimpleNamespace(fuse=lambda *_: maps.append(len(maps)) or maps[-1])
    monkeypatch.setattr(model, "Fuser", lambda land: fuser)
    return maps


async def read(replica, kind=None):
    version = await replica.views.with_map(lambda snapshot, _: snapshot.fields["version"], kind)
    return version[stream_name(A)], version[stream_name(B)]


@pytest.mark.parametrize(
    "cause", ["own batch", "stand-in", "status", "event", "roster", "token", "a second"]
)
def test_reads_share_a_map_until_they_must_reflect_more(fused, cause):
    async def scenario():
        replica, retired = Replica(), 5 << 16 | RETIRED
        replica.publish({A: 1, B: 1})
        assert await read(replica) == (1, 1)
        replica.publish({B: 2})
        assert await read(replica) == (1, 1) and len(fused) == 1
        match cause:
            case "own batch":
                replica.publish({A: 2})
            case "stand-in":  # It takes the calls of a retired craft.
                replica.publish({retired: 1})
            case "status":
                replica.views.snapshot()
            case "event":
                async with watching(replica) as (reader, _):
                    await next_event(reader)
            case "roster":
                replica.craft.roster = Roster(2, ())
            case "token":
                replica.views.expire()
            case "a second":
                await asyncio.sleep(1.01)
        assert await read(replica) == (1 + (cause == "own batch"), 2)

    uvloop.run(scenario())


def test_nothing_from_before_a_craft_was_ready_is_shared(fused):
    async def scenario():
        replica = Replica()
        replica.craft.ready = False
        replica.publish({A: 1, B: 1})
        await read(replica)
        replica.publish({B: 2})
        replica.craft.ready = True
        assert await read(replica) == (1, 2)

    uvloop.run(scenario())


def test_maps_are_fused_ahead_only_while_reads_keep_coming(fused):

    async def scenario():
        replica = Replica(ahead_apart_s=0, ahead_for_s=60)
        for n, reads, maps in (1, 1, 1), (2, 0, 1), (3, 1, 2), (4, 0, 3):
            replica.publish({A: n, B: 1})
            for _ in range(reads):
                await read(replica, "point")
            await asyncio.sleep(0.05)
            await replica.views.in_worker(int)
            assert len(fused) == maps
        replica.timing.ahead_for_s = 0
        replica.publish({A: 5})
        await asyncio.sleep(0.05)
        assert len(fused) == 3

    uvloop.run(scenario())


def test_after_an_event_a_read_takes_in_only_the_craft_that_it_named(fused):
    async def scenario():
        replica = Replica()
        replica.craft.me = 7
        replica.publish({A: 1, B: 1})
        async with watching(replica, f"?stream={stream_name(B)}") as (reader, _):
            await next_event(reader)
            assert await read(replica) == (1, 1)
            replica.publish({A: 2, B: 2})
            await next_event(reader)
            assert await read(replica) == (1, 2)
            mixed = replica.views.shared().fields
            replica.views.expire()
            assert await read(replica) == (2, 2)
        other = Replica()
        other.publish({A: 1, B: 2})
        assert other.views.snapshot().fields == mixed

    uvloop.run(scenario())


@pytest.mark.parametrize("cause", ["status", "a second"])
def test_events_wait_for_the_next_snapshot_where_a_fuse_is_too_slow(fused, cause):

    async def scenario():
        replica = Replica(
            slow_read_s=0, ahead_for_s=60, most_behind_s=60 if cause == "status" else 1
        )
        replica.craft.me = 7
        replica.publish({A: 1, B: 1})
        async with watching(replica) as (reader, _):
            await next_event(reader)
            assert await read(replica, "point") == (1, 1)
            replica.publish({B: 2})
            replica.publish({B: 3})
            assert replica.views.shared().fields["version"][stream_name(B)] == 1
            if cause == "status":
                replica.views.snapshot()
            assert await next_event(reader) == {stream_name(B): 3}
            assert await read(replica) == (1, 3) and len(fused) == 2

    uvloop.run(scenario())


@pytest.mark.long
def test_a_watched_craft_keeps_up_with_a_reader_when_its_fuses_wait_for_a_processor(monkeypatch):
    """Each fuse takes a little longer than an operator's pace allows, and next to no CPU."""
    fuses = []
    fuser = SimpleNamespace(fuse=lambda *_: fuses.append(time.sleep(0.21)))
    monkeypatch.setattr(model, "Fuser", lambda land: fuser)

    async def scenario():
        replica = Replica(ahead_for_s=60, most_behind_s=60)
        replica.craft.me = 7
        replica.publish({A: 1, B: 1})
        async with watching(replica) as (reader, _):
            await next_event(reader)
            for n in range(2, 62):
                replica.publish({B: n})
                await read(replica, "point")
            assert len(fuses) < 30
            replica.views.snapshot()
            while await next_event(reader) != {stream_name(B): 61}:
                pass
            assert await read(replica) == (1, 61)

    uvloop.run(scenario())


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
    replica.craft.changes = replica.craft.vouched = 1
    assert replica.views.shared().batches() == 1
