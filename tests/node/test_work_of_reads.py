"""What a read costs besides its answer, counted in work and not in time."""

import asyncio
import threading
import zlib
from contextlib import AsyncExitStack
from unittest.mock import Mock

import pytest
from aiohttp import web
from aiohttp.test_utils import make_mocked_request
from node.read_replica import AT_ONCE, NEVER, A, B, Replica, on_a_loop, until

from wakemap import model
from wakemap.node.api import whole
from wakemap.node.reading.turnstile import Turnstile
from wakemap.node.refusal import Refusal
from wakemap.replication import joined


@on_a_loop
async def test_a_snapshot_reads_only_the_bodies_that_have_moved(monkeypatch):
    replica, streams = Replica(), [joined(craft, 1, 1) for craft in range(10, 310)]
    replica.publish(dict.fromkeys(streams, 1))
    replica.views.snapshot()
    monkeypatch.setattr(model, "measurements", counting := Mock(wraps=model.measurements))
    replica.publish(dict.fromkeys(streams[:3], 2))
    assert (replica.views.snapshot().rows, counting.call_count) == (303, 3)


@on_a_loop
async def test_a_read_after_an_own_batch_finds_its_snapshot_made_and_kept():
    replica = Replica(**NEVER)
    await replica.read()
    replica.publish({A: 1})
    assert not replica.kept  # One read is no series.
    await replica.read()
    await replica.read()
    serial = replica.views.shared().serial
    replica.publish({A: 2})
    await asyncio.sleep(0)
    replica.publish({B: 1}, b"new")
    snapshot = replica.views.shared()
    assert (snapshot.serial, [snapshot.changes]) == (serial + 1, replica.kept)


@on_a_loop
async def test_a_brief_answer_wakes_no_thread_unless_the_map_is_unprepared_or_in_use():
    async def is_answered_here():
        where = await replica.views.with_map(lambda *_: threading.current_thread(), is_brief=True)
        return where is threading.current_thread()

    replica = Replica(**AT_ONCE)
    assert not (await is_answered_here() or await is_answered_here())
    replica.publish({B: 1})
    await until(lambda: replica.views.readings)
    assert await is_answered_here()
    has_begun, may_end = threading.Event(), threading.Event()
    job = replica.views.in_worker(lambda: has_begun.set() or may_end.wait(30))
    await until(has_begun.is_set)
    read = asyncio.create_task(is_answered_here())
    await asyncio.sleep(0)
    may_end.set()
    assert await job and not await read


@pytest.mark.parametrize(("coding", "bits"), [("gzip", 31), ("deflate", 15)])
@on_a_loop
async def test_callers_that_get_the_same_reply_share_its_compression(monkeypatch, coding, bits):
    async def handler(_):
        return web.Response(body=bodies.pop(0))

    monkeypatch.setattr(zlib, "compress", compress := Mock(wraps=zlib.compress))
    serve, bodies = whole.sent(handler), [b"a" * 200_000] * 20 + [b"b"]
    for body in bodies.copy():
        reply = await serve(make_mocked_request("GET", "/", {"Accept-Encoding": coding}))
        assert (reply.headers["Content-Encoding"], zlib.decompress(reply.body, bits)) == (
            coding,
            body,
        )
    assert compress.call_count == 2


@pytest.mark.parametrize(("job_s", "waiting"), [(0.125, 17), (1.5, 2), (60, 1)])
@on_a_loop
async def test_a_question_that_would_wait_too_long_is_refused_without_waiting(job_s, waiting):
    async def ask():
        async with turnstile.turn():
            pass

    now, slower = [0.0], 300  # So that no real timer ends.
    turnstile = Turnstile(2 * slower, clock=lambda: slower * now[0])
    async with AsyncExitStack() as first:
        await first.enter_async_context(turnstile.turn())
        now[0] += job_s
        crowd = [asyncio.create_task(ask()) for _ in range(30)]
        await asyncio.sleep(0)
        assert [isinstance(its.exception(), Refusal) for its in crowd if its.done()] == [True] * (
            30 - waiting
        )
    await asyncio.gather(*crowd[:waiting])
