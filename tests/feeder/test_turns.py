"""A file's feeder that has lost its turn sends nothing that another has fed meanwhile."""

import asyncio
from contextlib import nullcontext
from types import SimpleNamespace

import pytest
from client.scripted import ScriptedCraft, reply
from feeder.feeding import write_table
from readers.sentences import T

from wakemap import WakemapError, client
from wakemap.area import Area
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


def test_no_row_goes_out_under_a_turn_that_no_craft_has_given(tmp_path):
    class Overloaded(ScriptedCraft):
        async def _covered(self, request):
            if b"turn" in await request.read() and len(asked) < 3:
                asked.append(len(self.folded))
                return reply(503, error="busy")
            return await super()._covered(request)

    craft, asked = Overloaded(), []
    deliver(craft, write_table(tmp_path / "a.csv", 100), Tally())
    assert (asked, len(craft.rows())) == ([0, 0, 0], 100)


def test_a_turn_is_kept_though_one_craft_hangs(tmp_path, monkeypatch):
    async def sleep(seconds):
        times.append(times[-1] + seconds)
        if times[-1] > 100:
            raise TimeoutError

    async def poll(_craft, _path, _body, timeout_s):
        times.append(times[-1] + timeout_s)
        return {"sound": SimpleNamespace(status=200, reply={}), "hung": SimpleNamespace(status=0)}

    async def keep():
        assert await its.take()
        await its._keeping

    times, rows = [0], read_file(write_table(tmp_path / "a.csv", 9)).reports.in_area(Area())
    fleet, ledger = SimpleNamespace(reached=[], poll=poll), SimpleNamespace(name="", path=tmp_path)
    its = turn.Turn(fleet, ledger, rows, Tally())
    monkeypatch.setattr(turn, "uptime_s", lambda: times[-1])
    monkeypatch.setattr(asyncio, "sleep", sleep)
    with pytest.raises(TimeoutError):
        asyncio.run(keep())
    assert not its.has_lapsed
