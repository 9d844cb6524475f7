"""What reads are shown while maps are fused behind them, and how many fuses that takes."""

import asyncio
import time
import weakref
from random import Random
from unittest.mock import MagicMock

import pytest
from msgspec.structs import replace
from node.read_replica import (
    AT_ONCE,
    NEVER,
    RETIRED,
    A,
    B,
    Replica,
    counts_in,
    next_event,
    on_a_loop,
    until,
    watching,
)

from wakemap.node.reading.admission import Admission
from wakemap.node.reading.pacing import Pacing, Timing
from wakemap.node.reading.tokens import Tokens
from wakemap.replication import owner, stream_name


async def being_read(**timing):
    replica = Replica(**timing)
    replica.publish({A: 1, B: 1})
    assert await replica.read() == await replica.read() == (1, 1)
    return replica


@on_a_loop
async def test_steps_that_only_count_reach_events_and_reads_without_a_fuse():
    replica = await being_read(**NEVER)
    async with watching(replica) as (reader, _):
        await next_event(reader)
        for n in range(2, 50):
            replica.publish({A: n, B: n})
            assert await next_event(reader) == {stream_name(A): n, stream_name(B): n}
            assert await replica.read() == (n, n)
    assert replica.fuser.fuses == 1


@on_a_loop
async def test_another_craft_s_new_shape_is_in_no_read_status_or_event_until_its_map_is_ready():
    replica = await being_read(**AT_ONCE)
    replica.fuser.is_stopped = True
    async with watching(replica) as (reader, _):
        await next_event(reader)
        replica.publish({B: 2}, b"new")
        await until(lambda: replica.fuser.fuses == 2)
        replica.publish({A: 2, B: 3})
        assert await next_event(reader) == {stream_name(A): 2}
        assert await replica.read() == counts_in(replica.views.snapshot()) == (2, 1)
        replica.fuser.go_on()
        assert await next_event(reader) == {stream_name(B): 3}
        assert await replica.read() == (2, 3)
    assert (replica.fuser.fuses, replica.map.steps) == (2, 3)


@on_a_loop
async def test_a_craft_whose_shape_changes_during_every_fuse_is_shown_one_fuse_behind():
    replica = await being_read(**AT_ONCE)
    replica.fuser.is_stopped = True
    replica.publish({B: 2}, b"2")
    async with watching(replica) as (reader, _):
        await next_event(reader)
        for n in range(2, 9):
            await until(lambda n=n: replica.fuser.fuses == n)
            replica.publish({B: n + 1}, b"%d" % (n % 2 + 3))
            replica.fuser.go_on()
            assert await next_event(reader) == {stream_name(B): n}
            assert await replica.read() == (1, n)
    replica.fuser.is_stopped = False
    replica.fuser.go_on()


@pytest.mark.parametrize("timing", [NEVER, AT_ONCE])
@on_a_loop
async def test_nothing_trails_for_long_behind_a_rest_or_a_fuse_that_does_not_end(timing):
    replica = await being_read(**timing | {"longest_held_s": 0.02})
    replica.fuser.is_stopped = True
    async with watching(replica) as (reader, _):
        await next_event(reader)
        replica.publish({B: 2}, b"new")
        assert await next_event(reader) == {stream_name(B): 2}
    replica.fuser.is_stopped = False
    replica.fuser.go_on()
    assert await replica.read() == (1, 2)


@on_a_loop
async def test_a_shape_that_comes_back_takes_no_count_backwards():
    replica = await being_read(**AT_ONCE)
    replica.fuser.is_stopped = True
    replica.publish({B: 2}, b"new")
    await until(lambda: replica.fuser.fuses == 2)
    replica.publish({B: 3}, b"")
    replica.views.expire()
    assert await replica.read() == (1, 1)
    for n in 2, 3:
        replica.fuser.go_on()
        await until(lambda n=n: replica.views.readings[owner(B)].batches == n)
        assert await replica.read() == (1, n)


@pytest.mark.parametrize("cause", ["own review", "stand-in", "discard", "vouching", "recovery"])
@on_a_loop
async def test_a_read_waits_for_a_map_of_all_that_it_must_reflect(cause):
    replica = await being_read(**NEVER)
    craft = replica.craft
    replica.publish({B: 2}, b"new")
    assert await replica.read() == (1, 1)
    match cause:
        case "own review":
            replica.publish({A: 2}, b"new")
        case "stand-in":  # It takes the calls of a retired craft.
            replica.publish({5 << 16 | RETIRED: 1})
        case "discard":
            craft.roster = replace(craft.roster, names=("a", "b"), discards={"b": 1})
            replica.publish({})
        case "vouching":
            craft.vouched = craft.changes
        case "recovery":
            craft.ready = False
            replica.publish({})
            craft.ready = True
    assert counts_in(replica.views.snapshot())[1] == 2 and replica.fuser.fuses == 1
    assert await replica.read() == (1 + (cause == "own review"), 2)
    assert replica.map.generations == ({stream_name(A): 1} if cause == "discard" else {})


@on_a_loop
async def test_a_craft_that_only_settles_keeps_its_map_until_the_next_is_ready():
    replica = await being_read(**AT_ONCE)
    replica.fuser.is_stopped, shapes = True, replica.map.shapes
    replica.publish({A: 1}, b"settled")
    assert await replica.read() == (1, 1) and replica.map.shapes == shapes
    await until(lambda: replica.fuser.fuses == 2)
    replica.publish({A: 2})
    replica.fuser.go_on()
    assert await replica.read() == (2, 1) and replica.fuser.fuses == 2


@on_a_loop
async def test_a_fuse_that_is_overdue_is_awaited_and_not_begun_again():
    replica = await being_read(**AT_ONCE | {"longest_held_s": 0.2})
    replica.fuser.is_stopped = True
    replica.publish({B: 2}, b"new")
    await until(lambda: counts_in(replica.views.snapshot()) == (1, 2))
    replica.fuser.go_on()
    assert await replica.read() == (1, 2) and replica.fuser.fuses == 2


@on_a_loop
async def test_reads_end_although_each_fuse_is_overtaken_by_an_own_review():
    replica = await being_read(**NEVER)
    replica.fuser.is_stopped = True
    replica.publish({A: 2}, b"2")
    for n in range(2, 6):
        crowd = asyncio.gather(*(replica.read() for _ in range(20)))
        await until(lambda n=n: replica.fuser.fuses == n)
        replica.publish({A: n + 1}, b"%d" % (n + 1))
        replica.fuser.go_on()
        assert await crowd == [(n, 1)] * 20


@on_a_loop
async def test_a_token_hastens_the_next_map_and_keeps_no_other_read_waiting():
    replica = await being_read(**NEVER)
    replica.fuser.is_stopped = True
    replica.publish({B: 2}, b"new")
    changes = replica.craft.changes
    assert replica.views.catch_up({A: 1, B: 1}, changes)
    assert not replica.views.catch_up({B: 2}, changes)
    await until(lambda: replica.fuser.fuses == 2)
    assert await replica.read() == (1, 1)
    replica.fuser.go_on()
    await until(lambda: replica.views.catch_up({B: 2}, changes))
    assert await replica.read() == (1, 2) and replica.fuser.fuses == 2


@pytest.mark.parametrize("fuse_ends", [True, False])
@on_a_loop
async def test_a_token_is_admitted_with_the_next_map_or_else_when_its_wait_is_over(fuse_ends):
    replica, tokens, driver = await being_read(**NEVER), Tokens(b"secret"), MagicMock()
    driver.craft, driver.__enter__.return_value.lacks = replica.craft, lambda _: {}
    replica.craft.retired, replica.fuser.is_stopped = False, not fuse_ends
    replica.publish({B: 2}, b"new")
    admission = Admission(driver, tokens, replica.views, wait_s=600 if fuse_ends else 0.02)
    await admission.admit(tokens.token({B: 2}))
    assert counts_in(replica.views.shared()) == (1, 2)
    replica.fuser.is_stopped = False
    replica.fuser.go_on()
    assert await replica.read() == (1, 2)


@pytest.mark.parametrize("reads", [0, 1])
@on_a_loop
async def test_a_craft_that_is_not_being_read_fuses_nothing_and_holds_nothing_back(reads):
    replica = Replica(**AT_ONCE)
    replica.publish({A: 1, B: 1})
    await replica.views.with_newest_map(lambda *_: None)
    for _ in range(reads):
        await replica.read()
    async with watching(replica) as (reader, _):
        await next_event(reader)
        for n in range(2, 9):
            replica.publish({B: n}, b"%d" % n)
            assert await next_event(reader) == {stream_name(B): n}
    assert replica.fuser.fuses == 1 + reads


@on_a_loop
async def test_a_stream_behind_the_cut_counts_as_held_back():
    replica = Replica(**NEVER)
    await replica.read()
    replica.publish({B: 1})
    assert (replica.views.snapshot().holding_back, replica.views.holding_back()) == (0, 1)


@on_a_loop
async def test_a_fuse_that_fails_holds_nothing_back_and_fails_only_reads_of_the_map():
    replica = await being_read(**AT_ONCE)
    replica.fuser.fails = True
    replica.publish({B: 2}, b"new")
    await until(lambda: counts_in(replica.views.snapshot()) == (1, 2))
    with pytest.raises(ArithmeticError):
        await replica.read()
    replica.fuser.fails = False
    assert await replica.read() == (1, 2)


@on_a_loop
async def test_a_map_that_nobody_reads_is_dropped_and_built_again():
    replica = Replica(forget_after_s=0.01)
    first = await replica.views.with_map(lambda _, fleet_map: weakref.ref(fleet_map))
    await until(lambda: first() is None)
    assert await replica.read() == (0, 0) and replica.fuser.fuses == 2


@pytest.mark.parametrize("cause", ["own batch", "status", "event", "roster", "token", "time"])
@on_a_loop
async def test_reads_share_a_snapshot_until_they_must_reflect_more(cause):
    replica = await being_read(**NEVER | {"shared_for_s": 0 if cause == "time" else 600})
    replica.publish({B: 2})
    assert cause == "time" or await replica.read() == (1, 1)
    match cause:
        case "own batch":
            replica.publish({A: 2})
        case "status":
            replica.views.snapshot()
        case "event":
            async with watching(replica) as (reader, _):
                await next_event(reader)
        case "roster":
            replica.craft.roster = replace(replica.craft.roster, names=("a",))
        case "token":
            assert replica.views.catch_up({B: 2}, replica.craft.changes)
    assert await replica.read() == (1 + (cause == "own batch"), 2)
    assert replica.fuser.fuses == 1


@on_a_loop
async def test_nothing_from_before_a_craft_was_ready_is_shared():
    replica = Replica(**NEVER)
    replica.craft.ready = False
    replica.publish({A: 1, B: 1})
    await replica.read()
    replica.publish({B: 2})
    replica.craft.ready = True
    assert await replica.read() == (1, 2)


@on_a_loop
async def test_after_an_event_a_read_takes_in_only_the_craft_that_it_named():
    replica = await being_read(**NEVER)
    replica.craft.me = 7
    async with watching(replica, f"?stream={stream_name(B)}") as (reader, _):
        await next_event(reader)
        replica.publish({B: 2})
        told = replica.craft.changes
        replica.publish({A: 2})
        await next_event(reader)
        assert await replica.read() == (1, 2)
        mixed = replica.views.shared()
    other = Replica()
    other.publish({A: 1, B: 2})
    assert (mixed.fields, mixed.changes) == (other.views.snapshot().fields, told)


@pytest.mark.parametrize("seed", range(10))
@on_a_loop
async def test_in_any_order_of_steps_and_fuses_a_read_has_all_that_was_shown_before_it(seed):
    replica, random, counts, shown = Replica(**AT_ONCE), Random(seed), {A: 0, B: 0}, [0, 0]

    def on_shown(_):
        shown[1] = its.batches if (its := replica.views.readings.get(owner(B))) else 0
        replica.views.on_event({owner(B)})

    async def read():
        due = counts[A], shown[1]
        assert all(n >= least for n, least in zip(await replica.read(), due, strict=True))

    replica.views.watchers.add(on_shown)
    replica.fuser.is_stopped = True
    async with asyncio.TaskGroup() as group:
        for _ in range(400):
            stream, draw = random.choice([A, B, B]), random.random()
            if draw < 0.5:
                counts[stream] += 1
                replica.publish({stream: counts[stream]}, random.choice([None] * 4 + [b"a", b"b"]))
            elif draw < 0.55:
                replica.fuser.go_on()
            else:
                group.create_task(read())
            await asyncio.sleep(random.choice([0, 0, 0.001]))
        replica.fuser.is_stopped = False
        replica.fuser.go_on()
    await until(lambda: shown[1] == counts[B])
    assert await replica.read() == (counts[A], counts[B])


@pytest.mark.parametrize(
    ("fuse_s", "is_awaited", "most_share", "most_apart_s"),
    [(0.01, False, 0.02, 0.52), (0.15, False, 0.15, 1), (3, False, 0.5, 6), (0.3, True, 0.5, 0.6)],
)
def test_fuses_take_a_bounded_share_of_the_time(fuse_s, is_awaited, most_share, most_apart_s):
    now, starts = [0.0], []
    pacing = Pacing(Timing(), lambda: now[0])
    for _ in range(1000):
        starts.append(start := max(now[0], pacing.next_at(is_awaited)))
        now[0] = start
        pacing.begin_fuse()
        now[0] += fuse_s
        pacing.end_fuse(fuse_s)
    assert 1000 * fuse_s / now[0] < 1.01 * most_share
    assert starts[-1] - starts[-2] < 1.01 * most_apart_s


def test_after_a_slow_fuse_the_rest_leaves_time_for_the_next_before_anything_is_overdue():
    now = [0.0]
    pacing = Pacing(Timing(), lambda: now[0])
    for _ in range(2):
        pacing.begin_fuse()
        now[0] += 3
        pacing.end_fuse(0.3)
    assert pacing.next_at(False) == now[0] + 1


def test_a_fuse_that_waited_long_for_a_processor_is_followed_by_no_long_rest():
    now = [0.0]
    pacing = Pacing(Timing(), lambda: now[0])
    for _ in range(2):
        pacing.begin_fuse()
        now[0] += 15
        pacing.end_fuse(2)
    assert pacing.next_at(True) < now[0] < pacing.next_at(False) < now[0] + 3


@on_a_loop
async def test_a_read_behind_its_token_is_refused_in_time_however_often_it_is_woken():
    replica, tokens, driver = await being_read(**NEVER), Tokens(b"secret"), MagicMock()
    core, replica.craft.retired = driver.__enter__.return_value, False
    driver.craft, core.lacks, core.gone = replica.craft, dict, lambda _: set()
    admission = Admission(driver, tokens, replica.views, wait_s=0.02)
    for _ in range(20):
        read = asyncio.create_task(admission.admit(tokens.token({B: 2})))
        await asyncio.sleep(0)
        time.sleep(0.03)  # The deadline and a waking then meet in one turn of the loop.
        for watcher in [*replica.views.watchers]:
            watcher(None)
        await asyncio.wait([read], timeout=10)
        assert read.done() and read.exception().status == 503
