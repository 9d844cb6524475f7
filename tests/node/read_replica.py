"""The read service on a stand-in for the replica. Its craft is the owner of stream A."""

import asyncio
import json
import socket
from contextlib import asynccontextmanager
from dataclasses import replace
from functools import wraps
from itertools import count
from threading import Semaphore
from types import SimpleNamespace

import uvloop
from aiohttp import web

from wakemap import model
from wakemap.credentials import key_hash
from wakemap.node.api import server
from wakemap.node.api.watch import EventStream
from wakemap.node.reading.pacing import Timing
from wakemap.node.reading.tokens import Tokens
from wakemap.node.reading.views import Views
from wakemap.replication import Reading, owner, stream_name
from wakemap.roster import Roster

A, B, RETIRED = 5 << 16 | 1, 9 << 16 | 1002, 3
NEVER = dict.fromkeys(["least_rest_s", "asked_for_s", "shared_for_s", "longest_held_s"], 600)
NEVER |= {"fields_for_s": 600}
"""No time passes that would matter."""
AT_ONCE = NEVER | {"least_rest_s": 0, "usual_share": 1, "most_share": 1, "fields_after_s": 0}


def on_a_loop(test):
    return wraps(test)(lambda **given: uvloop.run(test(**given)))


class Map:
    """It is nothing but the shapes that it was fused from."""

    def __init__(self, bodies, generations):
        self.shapes, self.generations, self.steps = shapes_of(bodies), generations, 0

    def prepare(self):
        for self.steps in 1, 2, 3:
            yield

    def forget_fields(self):
        self.steps = min(self.steps, 2)


def shapes_of(bodies):
    return {name: model.shape(body) for name, body in bodies.items()}


class Fuser:
    """While it `is_stopped`, each fuse waits for `go_on`."""

    def __init__(self):
        self.fuses, self.is_stopped, self.fails, self._gate = 0, False, False, Semaphore(0)

    def fuse(self, bodies, generations):
        self.fuses += 1
        assert not self.is_stopped or self._gate.acquire(timeout=30)
        if self.fails:
            raise ArithmeticError
        return Map(bodies, generations)

    def go_on(self):
        self._gate.release()


class Replica:
    def __init__(self, **timing):
        self.readings, self.fuser, self._shapes = {}, Fuser(), {}
        roster = Roster(1, (), frozenset({RETIRED}), operator_key_hashes=(key_hash("key"),))
        self.craft = SimpleNamespace(
            readings=self.readings, roster=roster, ready=True, me=1, changes=0, vouched=-1
        )
        self.recall = SimpleNamespace(keep=lambda: 0, has=lambda changes: True)
        parts, self.kept = (Tokens(b"secret"), None, Timing(**timing)), []
        self.views = Views(self.craft, *parts, lambda *_: self.fuser, keep=self.kept.append)

    def publish(self, counts, shape=None, body=None, **fields):
        """Without a `shape`, the steps only count."""
        for stream, n in counts.items():
            self._shapes[stream] = self._shapes.get(stream, b"") if shape is None else shape
            its = body or model.only_counted(b"", n) + self._shapes[stream]
            heads = (SimpleNamespace(stream=stream, body=its, settled=False),)
            reading = Reading({stream: n}, 0, 0, n, 0, heads, heads, 0, {stream: n})
            self.readings[owner(stream)] = replace(reading, **fields)
        self.craft.changes += 1
        self.views.on_advanced(set(counts))

    async def end_fuse(self):
        """Lets the one that stands still go on, and returns once the craft has taken its map."""
        told = asyncio.Event()
        self.views.watchers.add(watcher := lambda _: told.set())
        self.fuser.go_on()
        await told.wait()
        self.views.watchers.remove(watcher)

    async def read(self):
        """The counts of A and B, from a map of the very shapes that they name."""
        snapshot, self.map = await self.views.with_map(lambda *both: both)
        assert self.map.shapes == shapes_of(snapshot.bodies)
        return counts_in(snapshot)


def counts_in(snapshot):
    return tuple(snapshot.fields["version"].get(stream_name(stream), 0) for stream in (A, B))


async def until(condition):
    async with asyncio.timeout(30):
        while not condition():
            await asyncio.sleep(0.001)


@asynccontextmanager
async def watching(replica, query="", http="1.1", since=None, limit=1 << 16, clock=None):
    """Gives the reader of the reply's body, and the craft's end of the connection. Without a
    `clock`, each step has its own event."""
    transports = []

    async def handler(request):
        transports.append(request.transport)
        watch = EventStream(
            request,
            replica.craft,
            replica.views,
            replica.recall,
            Tokens(b""),
            since,
            clock or count().__next__,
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
