"""What a caller that reads slowly can hold."""

import asyncio
import gc
import weakref
from contextlib import AsyncExitStack, nullcontext
from types import SimpleNamespace
from unittest.mock import AsyncMock, MagicMock

import numpy as np
import pytest
import uvloop
from aiohttp.test_utils import make_mocked_request

from wakemap.area import Area
from wakemap.model import Candidates, Parts
from wakemap.node.api.questions import Questions
from wakemap.node.api.reads import Reads
from wakemap.node.inputs import MapQuery, Positions
from wakemap.node.reading import downloads
from wakemap.node.reading.points import Points
from wakemap.node.refusal import Refusal

MAPS = weakref.WeakSet()


class Map:
    ids = ("lane",)

    def during(self, period):
        return self

    def watched(self, x, y):
        return x, y

    def velocity(self, x, y):
        point, cov = np.arange(len(x)), np.tile(np.eye(2), (len(x), 1, 1))
        mean = np.c_[x, y]
        none = Parts(point[:0], x[:0], mean[:0], cov[:0])
        return Candidates(point, 0 * point, np.ones(len(x)), mean, cov, cov, none, x)


class Views:
    """Has a new map for every read."""

    async def with_map(self, answer):
        MAPS.add(fleet_map := Map())
        return answer(SimpleNamespace(fields={}), fleet_map)

    async def in_worker(self, work):
        return work()


def test_unsent_answers_hold_no_map_and_only_large_ones_are_refused_past_the_limit(monkeypatch):
    monkeypatch.setattr(downloads, "_MOST_UNSENT_BYTES", 1_000_000)
    held, x = Points(Views(), downloads.Downloads()), np.linspace(0, 99, 10_000)

    async def points(count):
        async with held.solved(Views(), MapQuery(), x[:count], x[:count], 100) as (_, parts):
            return [density for part in parts for density in part.densities]

    async def scenario():
        async with AsyncExitStack() as slow:
            for _ in range(3):
                await slow.enter_async_context(held.solved(Views(), MapQuery(), x, x, 100))
            gc.collect()
            assert not MAPS
            with pytest.raises(Refusal):
                await points(10_000)
            assert await points(500) == pytest.approx(x[:500], abs=1e-7)
        assert await points(10_000) == pytest.approx(x, abs=1e-7)

    uvloop.run(scenario())


@pytest.mark.long
def test_a_download_ends_only_when_its_caller_stops_taking_parts(monkeypatch):
    monkeypatch.setattr(downloads, "_LONGEST_PAUSE_S", 1.0)
    taken = []

    async def take():
        async with downloads.Downloads().solved(AsyncMock(), len, False) as (_, parts):
            parts.extend([0.2] * 8 + [60, 0])
            while parts:
                taken.append(parts.popleft())
                await asyncio.sleep(taken[-1])

    with pytest.raises(TimeoutError):
        asyncio.run(take())
    assert taken == [0.2] * 8 + [60]


def test_callers_that_trickle_give_way_and_one_that_keeps_pace_does_not(monkeypatch):
    monkeypatch.setattr(downloads, "_MOST_UNSENT_BYTES", 1_000_000)
    monkeypatch.setattr(downloads, "_FAIR_S", 20.0)  # A fifth of a second for each part.
    held, x = Points(Views(), downloads.Downloads()), np.linspace(0, 99, 10_000)

    async def take(at_once):
        async with held.solved(Views(), MapQuery(), x, x, 100) as (_, parts):
            for _ in range(at_once):
                parts.popleft()
            await asyncio.sleep(60)

    async def scenario():
        callers = [asyncio.create_task(take(at_once)) for at_once in (30, 1, 0)]
        await asyncio.sleep(0.6)
        async with held.solved(Views(), MapQuery(), x, x, 100) as (_, parts):
            assert len(parts) == 100
        await asyncio.sleep(0.05)
        assert not callers[0].done()
        assert isinstance(callers[2].exception(), TimeoutError)

    uvloop.run(scenario())


def test_large_answers_are_solved_in_turn_and_one_that_waits_too_long_is_refused(monkeypatch):
    monkeypatch.setattr(downloads, "_TURN_S", 0.05)
    held, begun, may_end = downloads.Downloads(), [], asyncio.Event()

    async def ask(name, is_large=True):
        async def solve(_):
            begun.append(name)
            await (may_end.wait() if is_large else asyncio.sleep(0))

        async with held.solved(solve, len, is_large):
            return name

    async def scenario():
        first = asyncio.create_task(ask("first"))
        await asyncio.sleep(0)
        with pytest.raises(Refusal) as refusal:
            await ask("second")
        assert refusal.value.status == 429
        await ask("small", is_large=False)
        may_end.set()
        await first
        await ask("third")

    uvloop.run(scenario())
    assert begun == ["first", "small", "third"]


@pytest.mark.parametrize("call", ["gate", "zone", "density", "flows"])
def test_a_crowd_of_costly_reads_puts_few_jobs_before_a_cheap_one(monkeypatch, call):
    monkeypatch.setattr(downloads, "_TURN_S", 0.05)
    has_fused, jobs = set(), []

    async def with_map(work):
        if (read := asyncio.current_task()) in has_fused:
            jobs.append(work)
            await asyncio.Future()
        has_fused.add(read)

    async def scenario():
        reads = Reads(Area(), *(MagicMock() for _ in range(8)))
        reads.turn = lambda *_: nullcontext(SimpleNamespace(with_map=with_map))
        questions = Questions(Area(), reads)
        corners = Positions(x=[1000, 2000, 1000], y=[1000, 1000, 2000])
        questions._given = AsyncMock(return_value=(MapQuery(), corners))
        handler = getattr(questions, call, None) or getattr(reads, call)
        request = make_mocked_request("GET", "/?at=1700000000")
        crowd = asyncio.as_completed([handler(request) for _ in range(20)], timeout=60)
        for _ in range(18):
            with pytest.raises(Refusal, match="too many large questions"):
                await next(crowd)
        assert 1 <= len(jobs) <= 2

    asyncio.run(scenario())
