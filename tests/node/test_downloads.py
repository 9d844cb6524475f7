"""What a caller that reads slowly can hold."""

import asyncio
import gc
import json
import tracemalloc
import weakref
from contextlib import AsyncExitStack, nullcontext
from functools import partial
from types import SimpleNamespace
from unittest.mock import AsyncMock, MagicMock

import numpy as np
import pytest
import uvloop
from aiohttp.test_utils import make_mocked_request

from wakemap.area import Area
from wakemap.model import Candidates, Parts
from wakemap.node.api import http
from wakemap.node.api.questions import Outlook, Questions
from wakemap.node.api.reads import Reads
from wakemap.node.inputs import MapQuery, Positions
from wakemap.node.reading import downloads
from wakemap.node.reading.points import Points
from wakemap.node.refusal import Refusal

MAPS = weakref.WeakSet()


class Map:
    ids, cells = ("lane",), None

    def during(self, period):
        return self

    at = during

    def watched(self, x, y):
        return x, y

    def last_watched_margins(self, x, y):
        return np.c_[y, y]

    def density_margins(self, x, y, density):
        return SimpleNamespace(low=density, high=density, cause=np.full(len(x), None))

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


def test_unsent_answers_hold_no_map_and_only_large_ones_are_refused_past_the_limit():
    held, x = Points(Views(), downloads.Downloads(most_bytes=1_000_000)), np.linspace(0, 99, 10_000)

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
def test_a_download_ends_only_when_its_caller_stops_taking_parts():
    taken = []

    async def take():
        async with downloads.Downloads(pause_s=1.0).solved(AsyncMock(), len, False) as (_, parts):
            parts.extend([0.2] * 8 + [60, 0])
            while parts:
                taken.append(parts.popleft())
                await asyncio.sleep(taken[-1])

    with pytest.raises(TimeoutError):
        asyncio.run(take())
    assert taken == [0.2] * 8 + [60]


class SteppedLoop(asyncio.SelectorEventLoop):
    """Its clock stands still until a test moves it."""

    now = 0.0

    def time(self):
        return self.now


def test_callers_that_trickle_give_way_and_one_that_keeps_pace_does_not():
    held, x = (
        Points(Views(), downloads.Downloads(most_bytes=1_000_000, fair_s=20.0)),
        np.linspace(0, 99, 10_000),
    )

    async def take(at_once):
        async with held.solved(Views(), MapQuery(), x, x, 100) as (_, parts):
            for _ in range(at_once):
                parts.popleft()
            solved.put_nowait(None)
            await asyncio.sleep(60)

    async def scenario():
        callers = []
        for at_once in 30, 1, 0:
            callers.append(asyncio.create_task(take(at_once)))
            await solved.get()
        asyncio.get_running_loop().now += 0.6
        async with held.solved(Views(), MapQuery(), x, x, 100) as (_, parts):
            assert len(parts) == 100
        for _ in range(10):
            await asyncio.sleep(0)
        assert not callers[0].done()
        assert isinstance(callers[2].exception(), TimeoutError)

    solved = asyncio.Queue()
    with asyncio.Runner(loop_factory=SteppedLoop) as runner:
        runner.run(scenario())


@pytest.mark.parametrize("is_slow", [True, False])
def test_a_caller_that_is_cut_off_is_no_failure_in_the_log(caplog, is_slow):
    async def handler(request):
        async with downloads.Downloads().solved(AsyncMock(), len, False) as (_, parts):
            if not is_slow:
                raise TimeoutError
            parts.limit.reschedule(0)
            await asyncio.Future()

    with pytest.raises(TimeoutError):
        request = make_mocked_request("GET", "/", writer=MagicMock(output_size=1))
        asyncio.run(http.errors_and_timing(MagicMock())(request, handler))
    assert ("failed" in caplog.text) != is_slow


def test_large_answers_are_solved_in_turn_and_one_that_waits_too_long_is_refused():
    held, begun, may_end = downloads.Downloads(turn_s=0.05), [], asyncio.Event()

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


CORNERS = {"x": [1000, 2000, 1000], "y": [1000, 1000, 2000]}
FEW = Outlook(**CORNERS, vx=[1] * 3, vy=[1] * 3)
BODIES = {"forecast": FEW, "match": FEW, "velocities": Positions(x=[1] * 500, y=[1] * 500)}
AT_ONCE = {"gate": 1, "zone": 1, "flows": 1, "grid": 1, "density": 2}
AT_ONCE |= dict.fromkeys(["patterns", *BODIES], 3)


def handler_of(call, with_map, make_body=None, turn_s=0.05, **limits):
    async def read_body(*_):
        return make_body() if make_body else BODIES.get(call, Positions(**CORNERS))

    lines = downloads.Downloads(turn_s=turn_s)
    reads = Reads(Area(), *(MagicMock() for _ in range(6)), lines, MagicMock())
    reads.body = read_body
    reads.turn = lambda *_: nullcontext(SimpleNamespace(with_map=with_map))
    reads.in_worker = Views().in_worker
    handler = getattr(Questions(Area(), reads, **limits), call, None) or getattr(reads, call)
    return partial(handler, make_mocked_request("GET", "/?at=1700000000"))


async def require_refusals(handler, callers, refused):
    crowd = asyncio.as_completed([handler() for _ in range(callers)], timeout=60)
    for _ in range(refused):
        with pytest.raises(Refusal, match="too many large questions"):
            await next(crowd)


@pytest.mark.parametrize("call", AT_ONCE)
def test_a_crowd_of_costly_reads_puts_few_jobs_before_a_cheap_one(call):
    has_fused, jobs = set(), []

    async def with_map(work):
        if (read := asyncio.current_task()) in has_fused:
            jobs.append(work)
            await asyncio.Future()
        has_fused.add(read)

    asyncio.run(require_refusals(handler_of(call, with_map), 20, 20 - AT_ONCE[call]))
    assert len(jobs) == AT_ONCE[call]


@pytest.mark.parametrize("call", AT_ONCE)
def test_a_crowd_is_refused_although_the_fuse_lies_behind_other_jobs(call):
    handler = handler_of(call, lambda *_: asyncio.Future())
    asyncio.run(require_refusals(handler, 64, 56))


@pytest.mark.parametrize(("job_s", "jobs"), [(0, 32), (3600, 1)])
def test_other_reads_get_a_turn_during_a_long_gate(monkeypatch, job_s, jobs):
    monkeypatch.setattr("wakemap.questions.gate_in_steps", lambda *_: iter([{}] * 31 + [{"n": 1}]))
    monkeypatch.setattr("wakemap.replies.Gate", dict)

    async def with_map(work):
        return work(SimpleNamespace(fields={}), Map())

    in_worker = AsyncMock(side_effect=lambda work: work())
    monkeypatch.setattr(Views, "in_worker", in_worker)
    assert b'"n":1' in asyncio.run(handler_of("gate", with_map, job_s=job_s)()).body
    assert in_worker.call_count == jobs


def test_a_crowd_of_large_reads_is_refused_before_its_bodies_are_decoded(monkeypatch):
    """Decoding holds the loop, and so every save and every other refusal."""
    body, turns, decoded_in = json.dumps({"x": [1000] * 10_000, "y": [1000] * 10_000}), [], []

    def loads(text):
        decoded_in.append(len(turns))
        return json.loads(text)

    monkeypatch.setattr(http, "json", SimpleNamespace(loads=loads))
    monkeypatch.setattr(http, "body", lambda _: asyncio.sleep(0, body))
    maps = SimpleNamespace(with_map=lambda *_: asyncio.Future())
    held, mock = SimpleNamespace(maps=lambda *_: nullcontext(maps)), MagicMock()
    patient = downloads.Downloads(turn_s=600)
    reads = Reads(Area(), mock, mock, AsyncMock(), mock, mock, held, patient, mock)
    request = make_mocked_request("POST", "/")

    async def refusals():
        crowd = [asyncio.create_task(reads.velocities(request)) for _ in range(300)]
        for _ in range(500):
            await asyncio.sleep(0)
            turns.append([read.exception().status for read in crowd if read.done()])

    asyncio.run(refusals())
    assert turns[2] == turns[-1] == [429] * (300 - 64)
    assert len(decoded_in) == len(set(decoded_in)) == 64


def most_vessels():
    row = np.arange(10_000)
    columns = {name: (row / 1000).tolist() for name in ("x", "y", "vx", "vy", "t")}
    return Outlook(**columns, track=(row % 1000).tolist(), seconds=tuple(range(60, 1201, 60)))


@pytest.mark.parametrize("call", ["forecast", "match"])
def test_a_waiting_question_keeps_only_its_vessels_last_reports(call):
    handler = handler_of(call, lambda _: asyncio.Future(), most_vessels, turn_s=600)

    async def held_bytes():
        crowd = [asyncio.create_task(handler())]  # The first also loads libraries.
        await asyncio.sleep(0)
        tracemalloc.start()
        try:
            crowd += (asyncio.create_task(handler()) for _ in range(4))
            await asyncio.sleep(0)
            assert not any(read.done() for read in crowd)
            return tracemalloc.get_traced_memory()[0]
        finally:
            tracemalloc.stop()

    assert asyncio.run(held_bytes()) < 4 * 500_000


def test_a_forecast_for_many_times_is_made_for_few_vessels_at_once(monkeypatch):
    parts = []

    def forecast(sea, area, names, tracks, seconds):
        assert len(names) * len(seconds) <= 500
        parts.append(names)
        return names

    monkeypatch.setattr("wakemap.questions.forecast", forecast)
    monkeypatch.setattr("wakemap.questions.Sea", MagicMock())
    monkeypatch.setattr("wakemap.node.api.http.reply_in_parts", AsyncMock())
    monkeypatch.setattr("wakemap.replies.Forecasts", MagicMock())
    asyncio.run(handler_of("forecast", Views().with_map, most_vessels)())
    assert [name for part in parts for name in part] == [*range(1000)]
