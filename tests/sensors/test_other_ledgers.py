"""Where a second ledger is known to be told the wrong thing about a file."""

import asyncio
from contextlib import suppress

import numpy as np
import pytest
from aiohttp import web
from client.scripted import ScriptedCraft, serving
from msgspec import msgpack, structs
from sensors.feeding import finish, write_table

from wakemap import WakemapError
from wakemap.node.api.files import Files, Mark
from wakemap.sensors import FileOptions, TableOptions, read_file
from wakemap.sensors.file_marks import new_mark, saved_elsewhere


def known_issue(reason):
    return pytest.mark.xfail(reason=reason, raises=AssertionError, strict=True)


@pytest.mark.long
@pytest.mark.xfail(reason="each half has its own witnesses")
def test_halves_of_a_fleet_that_do_not_meet_save_a_file_once(feed, make_fleet, tmp_path):
    fleet, table, saved = make_fleet(6), write_table(tmp_path / "a.csv", 250), []

    def send(craft):
        own = "--state-dir", tmp_path / craft, "--craft", craft
        saved.append(finish(feed(table, fleet.folder, *own))["saved"])

    for number in 3, 4, 5:
        fleet.kill(number)
    send("craft-000")
    for number in 0, 1, 2:
        fleet.kill(number)
    for number in 3, 4, 5:
        fleet.start(number)
    send("craft-003")
    assert saved == [250, 0]


@pytest.mark.parametrize(
    "later", [1999, pytest.param(2000, marks=known_issue("a craft keeps 2,000 marks"))]
)
def test_a_file_is_remembered_after_many_others(later, tmp_path):
    marks = [Mark(number, number, number, 1, "ann") for number in range(1 + later)]

    async def kept():
        files = Files(None, tmp_path)
        for task in files._tasks:
            task.cancel()
        return await files._keep(marks)

    assert marks[0] in asyncio.run(kept())


@known_issue("a mark of 0.5.0 has only a sum of its rows")
def test_a_table_that_0_5_0_dated_otherwise_is_not_taken_for_new(tmp_path):
    (path := tmp_path / "a.csv").write_text(
        "BaseDateTime,LAT,LON,SOG,COG,MMSI\n"
        + "".join(f"0{day}/06/2024 12:00,53.7{day},-4,10,0,367000001\n" for day in (1, 2, 3))
    )
    then, now = (
        read_file(path, options=FileOptions(TableOptions(time_format=f"{order}/%Y %H:%M")))
        for order in ("%m/%d", "%d/%m")
    )
    mark = Mark(*structs.astuple(new_mark(then, "ann"))[:5], saved=True)
    with suppress(WakemapError):  # A refusal is right too.
        assert saved_elsewhere(now, [mark], np.ones(3, bool), lambda mark: False).all()


@known_issue("a mark says that its file is saved once no row is waiting")
def test_rows_of_unknown_fate_are_not_called_saved_at_another_ledger(feed, tmp_path):
    table, scripted, marks = write_table(tmp_path / "a.csv", 300), ScriptedCraft(["unknown"]), []

    async def keep(request):
        if (mark := msgpack.decode(await request.read())).get("witnessed"):
            marks.append(mark)
        return web.json_response({"files": marks})

    scripted.more_routes = [web.post("/v1/files", keep)]
    with serving(scripted) as craft:
        finish(feed(table, craft), code=1)
        assert feed(table, craft, "--state-dir", tmp_path / "bob").wait(60) == 1
