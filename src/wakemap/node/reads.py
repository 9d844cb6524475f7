"""The operators' calls. Each passes `_admit`, which holds the promises about reads."""

import asyncio
from collections import Counter
from collections.abc import AsyncGenerator, AsyncIterator, Callable, Iterator
from contextlib import aclosing, asynccontextmanager, contextmanager
from functools import partial
from typing import Any

import msgspec
from aiohttp import web

from wakemap import model
from wakemap.area import Area, Floats
from wakemap.node import answers, http, inputs, overview
from wakemap.node.driver import Driver
from wakemap.node.http import Refusal, read_body, reply
from wakemap.node.tokens import Tokens
from wakemap.node.views import Snapshot, Views, Watcher
from wakemap.node.watch import Watch
from wakemap.replication.state.registers import owner

_TOKEN_WAIT_S = 2.0
_MAX_WAITING = 512
_MAX_ANSWERING = 64
_POINTS_IN_PART = 125
_POINTS_WHEN_BUSY = 1000
_LONGEST_REPLY_S = 600.0
_NAMED_IN_ERROR = 8

Answer = Callable[[Snapshot, "model.FleetMap"], dict[str, Any]]


class Reads:
    def __init__(self, area: Area, driver: Driver, tokens: Tokens, views: Views) -> None:
        self._area = area
        self._driver = driver
        self._craft = driver.craft
        self._tokens = tokens
        self._views = views
        self._answering: Counter[web.AbstractRoute] = Counter()
        self._flows: tuple[int, object] = -1, None
        self._drawing = asyncio.Lock()

    def _require_ready(self) -> None:
        if self._craft.retired:
            raise Refusal(503, "this craft is retired; ask another", waiting_for=[])
        if not self._craft.ready:
            waiting_for = self._craft.waiting_for()
            named = ", ".join(waiting_for[:_NAMED_IN_ERROR]) or "its next tick"
            if len(waiting_for) > _NAMED_IN_ERROR:
                named += f" and {len(waiting_for) - _NAMED_IN_ERROR} more"
            why = f"this craft is catching up, and waits for {named}; retry, or ask another"
            raise Refusal(503, why, waiting_for=waiting_for)

    @contextmanager
    def _watching(self, watcher: Watcher) -> Iterator[None]:
        if len(self._views.watchers) >= _MAX_WAITING:
            raise Refusal(429, "too many readers are waiting; retry later, or ask another craft")
        self._views.watchers.add(watcher)
        try:
            yield
        finally:
            self._views.watchers.remove(watcher)

    def _lacks(self, version: dict[int, int]) -> dict[int, int]:
        with self._driver as craft:  # A token can show that this craft's disk is old.
            return craft.lacks(version)

    async def _admit(self, request: web.Request) -> None:
        """Returns once the replica may be read and covers the token. Nothing may yield after."""
        tokens = ",".join(request.headers.getall("Wakemap-Token", ()))
        if not tokens or self._views.surely_covers(tokens):
            return self._require_ready()
        try:
            lacking = self._tokens.version(tokens)
        except ValueError:
            raise Refusal(400, "Wakemap-Token is not a token of this fleet; drop it") from None
        lacking = self._lacks(lacking)
        self._require_ready()
        if not lacking:
            return
        woken = asyncio.Event()
        try:
            with self._watching(lambda _: woken.set()):
                async with asyncio.timeout(_TOKEN_WAIT_S):
                    while lacking := self._lacks(lacking):
                        await woken.wait()
                        woken.clear()
        except TimeoutError:
            names = sorted({self._craft.members.roster.name(owner(stream)) for stream in lacking})
            why = "this craft is behind the token; retry, or ask another"
            raise Refusal(503, why, waiting_for=names) from None
        self._require_ready()

    @asynccontextmanager
    async def _turn(self, request: web.Request) -> AsyncIterator[None]:
        """Each call has its own queue, so slow readers of long replies keep no others out."""
        await self._admit(request)
        call = request.match_info.route
        if self._answering[call] >= _MAX_ANSWERING:
            raise Refusal(429, "too many reads are waiting; retry later, or ask another craft")
        self._answering[call] += 1
        try:
            yield
        finally:
            self._answering[call] -= 1

    async def _from_map(self, request: web.Request, answer: Answer) -> web.Response:
        def work(snapshot: Snapshot, fleet_map: model.FleetMap) -> bytes:
            return http.encode(request, snapshot.fields | answer(snapshot, fleet_map))

        async with self._turn(request):
            return reply(request, await self._views.with_map(work))

    async def health(self, request: web.Request) -> web.Response:
        try:
            self._require_ready()
        except Refusal:  # This call needs no key, so it names no craft.
            raise Refusal(503, "this craft does not answer reads; /v1/status says why") from None
        return reply(request, {"ready": True})

    async def status(self, request: web.Request) -> web.Response:
        await self._admit(request)
        snapshot, members = self._views.snapshot(), self._craft.members
        name = members.roster.name
        status = {
            "craft": name(members.me),
            "batches": sum(snapshot.fields["version"].values()),
            "measurements": snapshot.count(),
            "streams": len(snapshot.bodies),
            "area": self._area,
            "unreachable": list(map(name, sorted(members.silent()))),
            "retired": list(map(name, sorted(members.roster.retired))),
        }
        return reply(request, snapshot.fields | status)

    async def fleet(self, request: web.Request) -> web.Response:
        await self._admit(request)
        fields = self._views.snapshot().fields
        return reply(request, fields | overview.describe(self._area, self._craft))

    async def patterns(self, request: web.Request) -> web.Response:
        def answer(snapshot: Snapshot, fleet_map: model.FleetMap) -> dict[str, Any]:
            listed = [answers.pattern(self._area, pattern) for pattern in fleet_map.patterns]
            return {"patterns": listed, "other": fleet_map.other, "measurements": snapshot.count()}

        return await self._from_map(request, answer)

    async def pattern(self, request: web.Request) -> web.Response:
        def answer(_: Snapshot, fleet_map: model.FleetMap) -> dict[str, Any]:
            found = fleet_map.resolve(request.match_info["id"])
            if found is None:
                raise Refusal(404, "no pattern has, or had, this id; see /v1/patterns")
            return {"pattern": answers.pattern(self._area, found)}

        return await self._from_map(request, answer)

    async def velocities(self, request: web.Request) -> web.StreamResponse:
        x, y = inputs.points(await read_body(request, inputs.Positions), self._area)

        async with self._turn(request), asyncio.timeout(_LONGEST_REPLY_S):
            snapshot, fleet_map = await self._views.with_map(lambda *both: both)
            # Solving all points together is the fastest, but takes memory: one caller may.
            alone = self._answering[request.match_info.route] == 1
            size = inputs.MAX_POINTS if alone else _POINTS_WHEN_BUSY
            async with aclosing(self._parts(request, fleet_map, x, y, size)) as parts:
                return await http.reply_in_parts(request, snapshot.fields, "points", len(x), parts)

    async def _parts(
        self, request: web.Request, fleet_map: model.FleetMap, x: Floats, y: Floats, size: int
    ) -> AsyncGenerator[bytes, None]:
        """Solves `size` points at a time. A part is too little work to hand to another thread."""
        lists = answers.CandidateLists(fleet_map.patterns, http.wants_msgpack(request))
        for start in range(0, len(x) or 1, size):
            some = x[start : start + size], y[start : start + size]
            solved = await self._views.in_worker(partial(fleet_map.solve, *some))
            for first in range(0, len(some[0]) or 1, _POINTS_IN_PART):
                yield lists.encode(solved, first, min(first + _POINTS_IN_PART, len(some[0])))
                await asyncio.sleep(0)

    async def velocity(self, request: web.Request) -> web.Response:
        given = {name: request.query.get(name) for name in inputs.Positions.__struct_fields__}
        try:
            point = inputs.Positions(**{k: [float(v)] for k, v in given.items() if v is not None})
        except ValueError as error:
            raise Refusal(422, f"a coordinate is not a number: {error}") from None
        x, y = inputs.points(point, self._area)

        def answer(_: Snapshot, fleet_map: model.FleetMap) -> dict[str, Any]:
            lists = answers.CandidateLists(fleet_map.patterns, http.wants_msgpack(request))
            return {"candidates": msgspec.Raw(lists.encode(fleet_map.solve(x, y), 0, 1))}

        return await self._from_map(request, answer)

    async def flows(self, request: web.Request) -> web.Response:
        async with self._turn(request):
            needed = self._views.snapshot().serial
            async with self._drawing:  # Callers that wait behind one drawing share the next.
                if self._flows[0] < needed:
                    snapshot, fleet_map = await self._views.with_map(lambda *both: both)
                    flows = await self._draw(fleet_map)
                    self._flows = snapshot.serial, snapshot.fields | {"flows": flows}
                return reply(request, self._flows[1])

    async def _draw(self, fleet_map: model.FleetMap) -> dict[str, Any]:
        """Each pattern is a job of its own, so other reads get their turn in between."""
        from wakemap.model.fuse.flowlines import flow_features  # Only a map in use pays for it.

        drawn = flow_features(fleet_map, self._area)
        features = [await self._views.in_worker(partial(next, drawn)) for _ in fleet_map.patterns]
        return {"type": "FeatureCollection", "features": features}

    async def watch(self, request: web.Request) -> web.StreamResponse:
        await self._admit(request)
        watch = Watch(request, self._craft)
        with self._watching(watch.note):
            return await watch.serve()
