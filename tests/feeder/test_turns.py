"""A file's feeder that has lost its turn sends nothing that another has fed meanwhile."""

import asyncio
from contextlib import nullcontext

import pytest
from client.scripted import ScriptedCraft
from feeder.feeding import write_table

from wakemap import WakemapError, client
from wakemap.feeder import turn
from wakemap.feeder.courier import Tally
from wakemap.feeder.delivery import FileDelivery
from wakemap.readers import read_file


@pytest.mark.parametrize("rows", [100, 1000])
@pytest.mark.parametrize("is_fed", [False, True])
def test_a_feeder_that_was_paused_asks_again(tmp_path, monkeypatch, rows, is_fed):
    craft, table = ScriptedCraft(), write_table(tmp_path / "a.csv", rows)

    def pause():
        monkeypatch.setattr(turn, "uptime_s", lambda: 40)
        craft.covered, craft.chance = [0] * is_fed, lambda: "saved"
        return "refused"

    async def deliver():
        delivery = FileDelivery(tmp_path, str(table), Tally())
        async with craft, client.session(None) as http:
            fleet = await delivery.find(http, client.Target({"craft": craft.api}, "key"))
            await delivery.run(fleet, read_file(table, fleet.area))

    craft.chance = pause
    monkeypatch.setattr(turn, "uptime_s", lambda: 0)
    with pytest.raises(WakemapError, match="--as-new") if is_fed else nullcontext():
        asyncio.run(deliver())
    assert len(craft.rows()) == rows * (not is_fed)
