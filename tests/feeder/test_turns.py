"""A file's feeder that has lost its turn sends nothing that another has fed meanwhile."""

import asyncio
from contextlib import nullcontext

import pytest
from client.scripted import ScriptedCraft
from feeder.feeding import write_table
from readers.sentences import T

from wakemap import WakemapError, client
from wakemap.feeder import turn
from wakemap.feeder.courier import Tally
from wakemap.feeder.delivery import FileDelivery
from wakemap.readers import read_file


def deliver(craft, table, tally):
    async def run():
        delivery = FileDelivery(table.parent, str(table), tally)
        async with craft, client.session(None) as http:
            fleet = await delivery.find(http, client.Target({"craft": craft.api}, "key"))
            await delivery.run(fleet, read_file(table, fleet.area))

    asyncio.run(run())


@pytest.mark.parametrize("rows", [100, 1000])
@pytest.mark.parametrize("is_fed", [False, True])
def test_a_feeder_that_was_paused_asks_again(tmp_path, monkeypatch, rows, is_fed):
    craft, table = ScriptedCraft(), write_table(tmp_path / "a.csv", rows)

    def pause():
        monkeypatch.setattr(turn, "uptime_s", lambda: 40)
        craft.covered, craft.chance = [0] * is_fed, lambda: "saved"
        return "refused"

    craft.chance = pause
    monkeypatch.setattr(turn, "uptime_s", lambda: 0)
    with pytest.raises(WakemapError, match="--as-new") if is_fed else nullcontext():
        deliver(craft, table, Tally())
    assert len(craft.rows()) == rows * (not is_fed)


def test_it_does_not_ask_about_the_rows_that_it_had_saved(tmp_path, monkeypatch):
    """Another ledger has meanwhile fed other vessels of their hours, with `--as-new`."""
    craft, tally = ScriptedCraft(["saved"]), Tally()

    class FirstHours:
        def __iter__(self):
            return (row for row, t in enumerate(craft.sample["t"]) if t < T + 200)

    def pause():
        if tally.outcomes["saved"]:
            monkeypatch.setattr(turn, "uptime_s", lambda: 40)
            craft.covered, craft.chance = FirstHours(), lambda: "saved"
        return "refused"

    craft.chance = pause
    monkeypatch.setattr(turn, "uptime_s", lambda: 0)
    deliver(craft, write_table(tmp_path / "a.csv", 600), tally)
    assert craft.rows() == [*range(T, T + 600)]
