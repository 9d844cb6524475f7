"""A craft's write API that counts every fold, and misbehaves as a test tells it to."""

import asyncio
import threading
from collections import deque
from contextlib import contextmanager

import msgspec
from aiohttp import web

from wakemap.area import Area

STATUS = {
    "saved": 200,
    "pending": 503,
    "refused": 429,
    "absent": 409,
    "unknown": 410,
    "invalid": 422,
}


def reply(status, **fields):
    return web.json_response(fields, status=status)


class ScriptedCraft:
    """`script` says what happens to each batch that is new; after it, `chance()` does.

    stall: folded, and pending until `release()`     stall-lost: pending, then absent
    cut: folded, and the connection drops            cut-early: it drops before the fold
    Any other word is answered as that state.
    """

    def __init__(self, script=(), chance=lambda: "saved", area=None):
        self.script, self.chance, self.area = deque(script), chance, area or Area()
        self.folded, self.calls = [], []
        self.feeds, self.stalled, self.ended, self.guests = {}, {}, {}, {}
        self.can_save = True
        self.on_fold = lambda: None
        self.reads = deque()
        self.tokens_seen, self.read_fields = [], {}
        self.events, self.watch_stays_s = [], 0
        self.port = 0
        self.prefix = "f"
        """Of the feeds that it makes."""
        self.foreign = "another craft's"
        """What it says of any other feed: 400, or else this state."""
        self.max_rows, self.key, self.fleet = 200, "key", "scripted"
        self.owners, self.covered = lambda: [], []
        """What it says of other feeds' water, and of the rows that other files have covered."""
        self.news, self.more_routes = {}, []
        self.number, self.generation = 0, "0"
        self.awake = asyncio.Event()
        self.awake.set()

    @property
    def api(self):
        return f"http://127.0.0.1:{self.port}"

    async def start(self):
        @web.middleware
        async def check_key(request, handler):
            await self.awake.wait()
            if request.headers.get("Authorization") != f"Bearer {self.key}":
                return reply(401, error="wrong key")
            return await handler(request)

        app = web.Application(middlewares=[check_key])
        app.router.add_post("/v1/feeds", self._open)
        app.router.add_put("/v1/feeds/{feed}/batches/{number}", self._put)
        app.router.add_post("/v1/water", self._water)
        app.router.add_post("/v1/covered", self._covered)
        app.router.add_post("/v1/counted", self._counted)
        app.router.add_routes(self.more_routes)
        app.router.add_get("/v1/area", self._area)
        app.router.add_get("/v1/status", self._read)
        app.router.add_get("/v1/watch", self._watch)
        self._runner = web.AppRunner(app, shutdown_timeout=0.01)
        await self._runner.setup()
        await web.TCPSite(self._runner, "127.0.0.1", self.port).start()
        self.port = self._runner.addresses[0][1]
        return self

    async def stop(self):
        await self._runner.cleanup()

    __aenter__ = start

    async def __aexit__(self, *_):
        await self.stop()

    def release(self):
        for feed, fate in self.stalled.items():
            if fate == "stall-lost":
                self.ended[feed] = "absent"
        self.stalled.clear()

    def replace(self):
        """Another craft takes over its address."""
        self.prefix, self.feeds, self.stalled, self.ended = self.prefix + "g", {}, {}, {}

    def rows(self, name="t"):
        return sorted(value for batch in self.folded for value in batch[name])

    async def _area(self, _):
        return reply(200, fleet=self.fleet, area=msgspec.to_builtins(self.area))

    async def _water(self, request):
        self.news = msgspec.msgpack.decode(await request.read())
        return reply(
            200, name=f"{self.number} 7", craft=1, owners=self.owners(), generation=self.generation
        )

    async def _covered(self, request):
        self.sample = msgspec.msgpack.decode(await request.read())
        return reply(200, rows=[row for row in self.covered if row < len(self.sample["t"])])

    async def _counted(self, request):
        tokens = msgspec.msgpack.decode(await request.read())["tokens"]
        return reply(200, lacking=[token for token in tokens if self.lacks(token)])

    def lacks(self, token):
        return False

    async def _open(self, _):
        if not self.can_save:
            return reply(503, error="no keepers")
        feed = f"{self.prefix}{len(self.feeds)}"
        self.feeds[feed] = 0
        return reply(
            201, feed=feed, measured_for={"craft": self.number, "generation": self.generation}
        )

    async def _put(self, request):
        feed, number = request.match_info["feed"], int(request.match_info["number"])
        batch = msgspec.msgpack.decode(await request.read())
        if number >> 32:  # Far out of turn, as a backlog's claim is. It stands for no other.
            return self._guest((feed, number), batch)
        if not batch:  # It only asks.
            counted = number <= self.feeds.get(feed, number)
            return self._answer("saved" if counted else self.ended.get(feed, "invalid"))
        self.calls.append((feed, number, next(iter(batch["t"]), None)))
        if feed not in self.feeds:
            known = self.foreign in STATUS
            return self._answer(self.foreign) if known else reply(400, error=self.foreign)
        if feed in self.stalled:
            fate = "pending"
        elif number <= self.feeds[feed]:
            return self._answer("saved")
        elif len(batch["t"]) > self.max_rows:
            return reply(413, state="invalid", error="too many rows")
        else:
            fate = self.ended.get(feed) or (self.script.popleft() if self.script else self.chance())
        if fate in ("saved", "stall", "cut"):
            self.feeds[feed] = number
            self.folded.append(batch)
            self.on_fold()
        if fate in ("absent", "unknown"):
            self.ended[feed] = fate
        if fate.startswith("cut"):
            request.transport.abort()
            return web.Response()
        if fate.startswith("stall"):
            self.stalled[feed], fate = fate, "pending"
        return self._answer(fate)

    def _guest(self, call, batch):
        if batch and self.can_save:
            self.guests.setdefault(call, batch)
        return self._answer("saved" if call in self.guests else "refused" if batch else "invalid")

    def _answer(self, state):
        n = len(self.folded)
        return reply(STATUS[state], state=state, stream="s", n=n, token=f"s:{n}", error=state)

    async def _read(self, request):
        """`reads` holds the versions to answer with; None is a 503. The last one repeats."""
        self.tokens_seen.append(request.headers.get("Wakemap-Token"))
        await asyncio.sleep(0.002)
        n = self.reads.popleft() if len(self.reads) > 1 else self.reads[0]
        if n is None:
            return reply(503, error="catching up", waiting_for=["craft-007"])
        return reply(200, version={"s": n}, token=f"s:{n}", **self.read_fields)

    async def _watch(self, request):
        response = web.StreamResponse()
        await response.prepare(request)
        for version in self.events:
            await response.write(
                b": hello\n\ndata: %b\n\n" % msgspec.json.encode({"version": version})
            )
        await asyncio.sleep(self.watch_stays_s)
        return response


@contextmanager
def serving(craft):
    """Runs the craft in a thread, for blocking clients and commands."""
    loop = asyncio.new_event_loop()
    thread = threading.Thread(target=loop.run_forever)
    thread.start()
    craft.run = lambda work: asyncio.run_coroutine_threadsafe(work, loop).result()
    try:
        yield craft.run(craft.start())
    finally:
        craft.run(craft.stop())
        loop.call_soon_threadsafe(loop.stop)
        thread.join()
        loop.close()
