"""What each of a flood of readers costs the loop, on which sensors wait too."""

import asyncio
from itertools import count
from unittest.mock import MagicMock

import pytest
from aiohttp.test_utils import make_mocked_request

from wakemap.area import Area
from wakemap.node.api import http, metrics, reads
from wakemap.node.reading import overview
from wakemap.node.reading.room import Room
from wakemap.node.refusal import Refusal


@pytest.mark.parametrize("call", [reads.Reads.grid, reads.Reads.velocities])
def test_a_read_that_finds_no_room_is_refused_before_its_points_are_worked_out(call, monkeypatch):
    for owner, costly in (Area, "to_xy"), (http, "body"):
        monkeypatch.setattr(owner, costly, lambda *_: pytest.fail("it came before the refusal"))

    async def read():
        api = reads.Reads(Area(), *(MagicMock() for _ in range(8)), most_answering=0)
        await call(api, make_mocked_request("GET", "/"))

    with pytest.raises(Refusal) as refused:
        asyncio.run(read())
    assert refused.value.status == 429


def test_callers_share_a_rendering_of_the_metrics_but_none_from_before_they_asked(monkeypatch):
    monkeypatch.setattr(metrics, "generate_latest", MagicMock(side_effect=[b"first", b"second"]))

    async def scrape():
        api = metrics.Metrics(*(MagicMock() for _ in range(7)), None)
        together = await asyncio.gather(*(api.serve(None) for _ in range(50)))
        return {reply.body for reply in together}, (await api.serve(None)).body

    assert asyncio.run(scrape()) == ({b"first"}, b"second")


def test_between_any_two_reads_of_a_crowd_the_loop_serves_others():
    room, order = Room(), []

    async def read(call):
        await room.enter(call)
        order.append("read")

    async def scenario():
        crowd = asyncio.gather(*(read(call) for call in ["fleet", "patterns", "status"] * 64))
        while not crowd.done():
            order.append("other")
            await asyncio.sleep(0)

    asyncio.run(scenario())
    assert order.count("read") == 192 and "read read" not in " ".join(order)


def test_a_read_of_another_kind_passes_a_crowd_of_which_some_have_left():
    room, order = Room(), []

    async def read(call):
        await room.enter(call)
        order.append(call)

    async def scenario():
        crowd = [asyncio.create_task(read(call)) for call in ["points"] * 64 + ["status"]]
        await asyncio.sleep(0)
        for caller in crowd[10:20]:
            caller.cancel()
        await asyncio.wait(crowd)

    asyncio.run(scenario())
    assert len(order) == 55 and order.index("status") < 3


def test_open_pages_share_a_description_of_the_fleet_while_they_share_a_snapshot(monkeypatch):
    """Each description takes a fiftieth of a second, and a page asks every hundredth."""
    monkeypatch.setattr(overview, "describe", describe := MagicMock(return_value={}))
    now, encode = [0.0], MagicMock()
    clocks = (lambda: now[0]), count(0, 0.02).__next__
    shared = overview.Overview(Area(), None, None, None, *clocks)
    for step in range(1000):
        now[0] = step / 100
        shared.encoded(MagicMock(serial=0, fields={}), encode)
    assert describe.call_count == encode.call_count == 10
    shared.encoded(MagicMock(serial=1, fields={}), encode)
    assert describe.call_count == encode.call_count == 11
