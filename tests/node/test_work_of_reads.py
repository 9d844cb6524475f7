"""What a read costs besides its answer, counted in work and not in time."""

import asyncio
import threading
import zlib
from contextlib import AsyncExitStack
from unittest.mock import Mock

import numpy as np
import pytest
from aiohttp import web
from aiohttp.test_utils import make_mocked_request
from node.read_replica import AT_ONCE, NEVER, A, B, Replica, on_a_loop, until
from scenes import Fleet, lane

from wakemap import model
from wakemap.node.api import whole
from wakemap.node.reading.pacing import Pacing, Timing
from wakemap.node.reading.turnstile import Turnstile
from wakemap.node.reading.views import Brief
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
        where = await replica.views.with_map(lambda *_: threading.current_thread(), Brief.POINT)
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


@on_a_loop
async def test_no_field_is_solved_ahead_for_readers_of_the_list():
    replica = Replica(**AT_ONCE)
    for _ in range(2):
        await replica.views.with_map(lambda *_: None, Brief.LIST)
    replica.publish({B: 1})
    await until(lambda: replica.views.readings)
    assert await replica.views.with_map(lambda _, its: its.steps, Brief.LIST) == Brief.LIST


def test_a_page_s_few_large_reads_end_before_the_next_fuse_and_steady_ones_delay_none():
    now = [0.0]
    pacing = Pacing(Timing(), lambda: now[0])
    for now[0] in 0, 0.25, 0.5:
        pacing.on_read_of_fields(is_large=True)
    assert (pacing.next_at(False), pacing.had_large_reads, pacing.needs_fields) == (1, True, False)
    assert pacing.next_at(True) < now[0]
    for now[0] in 2, 4, 6:
        pacing.on_read_of_fields(is_large=True)
    assert pacing.next_at(False) < 0 and pacing.needs_fields and not pacing.had_large_reads
    now[0] += 3
    assert not pacing.needs_fields


@on_a_loop
async def test_what_a_large_read_has_left_in_a_map_is_freed_before_the_next_is_fused():
    replica = Replica(**AT_ONCE | {"fields_after_s": 600})
    await replica.read()
    await replica.read()
    await replica.views.in_worker(lambda: list(replica.map.prepare()))
    replica.fuser.is_stopped = True
    replica.publish({B: 1})
    await until(lambda: replica.fuser.fuses == 2)
    assert replica.map.steps == Brief.LIST
    await replica.end_fuse()


def test_a_map_that_has_forgotten_its_fields_answers_as_before():
    fleet, fuser = Fleet(2), model.Fuser()
    fused = fuser.fuse(fleet.watch([lane((1, 8), (19, 9))], range(20)).bodies)
    x, y = np.linspace(1000, 19_000, 20), np.linspace(8000, 9000, 20)
    before = fused.velocity(x, y), fused.cells
    fused.forget_fields()
    list(fuser.fuse(fleet.watch([lane((1, 8), (19, 9))], range(20, 80)).bodies).prepare())
    assert len(before[0].mean) and fused.cells is not before[1]
    assert np.array_equal(fused.velocity(x, y).mean, before[0].mean)
    assert np.array_equal(fused.cells.vessels, before[1].vessels)
