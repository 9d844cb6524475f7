"""What each of a flood of readers costs the loop, on which sensors wait too."""

import asyncio
from unittest.mock import MagicMock

import pytest
from aiohttp.test_utils import make_mocked_request

from wakemap.area import Area
from wakemap.node.api import metrics, reads
from wakemap.node.refusal import Refusal


@pytest.mark.parametrize("call", [reads.Reads.grid, reads.Reads.velocities])
def test_a_read_that_finds_no_room_is_refused_before_its_points_are_worked_out(call, monkeypatch):
    for owner, costly in (Area, "to_xy"), (reads, "read_body"):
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
        api = metrics.Metrics(*(MagicMock() for _ in range(6)), None)
        together = await asyncio.gather(*(api.serve(None) for _ in range(50)))
        return {reply.body for reply in together}, (await api.serve(None)).body

    assert asyncio.run(scrape()) == ({b"first"}, b"second")
