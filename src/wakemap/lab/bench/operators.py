"""Operators who ask on a fixed schedule. A latency runs from when the query was due."""

import asyncio
import contextlib
import math
import time
from collections.abc import Awaitable, Callable, Mapping, Sequence
from dataclasses import dataclass

import aiohttp
import msgspec
import numpy as np

from wakemap.client import AsyncOperator, Attempt, ClientError, Operator, session
from wakemap.fleet import Running
from wakemap.lab.bench.freshness import Arrivals, Place
from wakemap.lab.worker import Link, sleep_until

QUERIES_PER_S = 5
LARGE_POINTS = 10_000
_LARGE_GAP_S = 10
_TIMEOUT_S = 10.0
_PER_PROCESS = 5


@dataclass(frozen=True, slots=True)
class Query:
    kind: str
    """`patterns`, `point`, `large` or `decoded`; `ping`, which is the HTTP path alone; or
    `service`, which is an operator's query again, without its wait for the one before."""
    due_s: float
    latency_s: float
    """Infinite if it failed."""


def shares(operators: int) -> list[range]:
    """Those of each process. On a full machine one gets no more time than a craft does, and the
    queries of too many would wait in it."""
    count = math.ceil(operators / _PER_PROCESS)
    return [range(first, operators, count) for first in range(count)]


def read_by_all(each: Sequence[Mapping[Place, float]]) -> dict[Place, float]:
    """From the last message of each process."""
    places = set.intersection(*map(set, each)) if each else set()
    return {place: max(its[place] for its in each) for place in places}


async def operate(
    link: Link,
    running: Running,
    craft: Sequence[int],
    share: range,
    seconds: int,
    before: Mapping[str, int],
) -> None:
    """A `share` of the operators, of whom one is at each of `craft`. Each asks for the patterns and
    for a point in turn.

    Each query carries the token of the one before, so it waits for it. That wait is counted.
    The last message tells when each batch had been in an answer to all of them. All that is worked
    out and sent afterwards, so that no query waits for it.
    """
    rng, arrivals = np.random.default_rng(share.start), Arrivals(len(share), before)
    queries: list[Query] = []
    versions: list[tuple[int, bytes, float]] = []

    async def operator(number: int) -> None:
        api = running.craft[craft[number]].api

        def note(attempt: Attempt) -> None:
            version = msgspec.msgpack.encode(attempt.reply.get("version", {}))
            versions.append((share.index(number), version, attempt.ended_s))

        client = AsyncOperator(
            http, api, running.operator_key, timeout_s=_TIMEOUT_S, patience_s=0, on_attempt=note
        )
        for turn in range(seconds * QUERIES_PER_S):
            due_s = await sleep_until(started_s + (turn + number / len(craft)) / QUERIES_PER_S)
            kind = "patterns" if (turn + number) % 2 else "point"
            if (asked_s := time.monotonic()) > due_s + _TIMEOUT_S:
                queries.append(Query(kind, due_s, math.inf))
                continue
            x, y = rng.uniform(0, (running.area.width_m, running.area.height_m))
            query = client.patterns() if kind == "patterns" else client.velocity_at(x=x, y=y)
            answered_s = await _time(queries.append, kind, due_s, query)
            queries.append(Query("service", due_s, answered_s - asked_s))

    async with session(running.ca) as http:
        started_s = await link.ready()
        await asyncio.gather(*map(operator, share))
    for query in queries:
        link.send(query)
    for index, version, at_s in versions:
        arrivals.advance(index, msgspec.msgpack.decode(version), at_s)
    link.send(arrivals.at_all_s)


async def survey(link: Link, running: Running, craft: int, from_s: int, until_s: int) -> None:
    """Asks one craft for 10,000 points every ten seconds: as JSON that is only read, and then as
    the Python client's arrays. In each other second it pings."""
    side = math.isqrt(LARGE_POINTS)
    x, y = (np.indices((side, side)).reshape(2, -1) + 0.5) / side
    x, y = x * running.area.width_m, y * running.area.height_m
    body = msgspec.json.encode({"x": x.tolist(), "y": y.tolist()})
    key = {"Authorization": f"Bearer {running.operator_key}", "Content-Type": "application/json"}
    api = running.craft[craft].api

    def decode() -> None:
        options = {"timeout_s": _TIMEOUT_S, "patience_s": 0}
        with Operator(api, running.operator_key, ca=running.ca, **options) as operator:
            operator.velocity(x=x, y=y)

    async with session(running.ca) as http:
        started_s = await link.ready()
        for second in range(from_s, until_s):
            due_s, turn = await sleep_until(started_s + second), (second - from_s) % _LARGE_GAP_S
            if turn == 1:
                request = http.post(f"{api}/v1/velocity", data=body, headers=key)
                await _time(link.send, "large", due_s, _read(request))
            elif turn == 1 + _LARGE_GAP_S // 2:
                await _time(link.send, "decoded", due_s, asyncio.to_thread(decode))
            else:
                await _time(link.send, "ping", time.monotonic(), _read(http.get(f"{api}/healthz")))


async def _read(request: Awaitable[aiohttp.ClientResponse]) -> None:
    async with await request as response:
        response.raise_for_status()
        async for _ in response.content.iter_any():
            pass


async def _time(
    report: Callable[[Query], None], kind: str, due_s: float, query: Awaitable[object]
) -> float:
    """Reports the query, and returns when it was answered: never, if it failed."""
    answered_s = math.inf
    with contextlib.suppress(ClientError, aiohttp.ClientError, TimeoutError):
        async with asyncio.timeout(_TIMEOUT_S):
            await query
        answered_s = time.monotonic()
    report(Query(kind, due_s, answered_s - due_s))
    return answered_s
