"""A backlog that is put back from a copy counts once, and none is dropped that the fleet lacks."""

import asyncio
import os
import shutil
import signal
import sqlite3
from contextlib import closing
from types import SimpleNamespace
from unittest.mock import AsyncMock

import msgspec
import numpy as np
import pytest
from calls import Caller
from client.scripted import ScriptedCraft, serving
from feeder.feeding import broadcast, finish, listening, report
from feeder.test_bad_disks import LABEL, row
from feeder.test_no_row_lost import says
from open_bugs import known, require
from readers.eight_rows import until

from wakemap.batch import Batch
from wakemap.client import Receipt
from wakemap.feeder.ages import stamp
from wakemap.feeder.backlog import Backlog, Entry, Label
from wakemap.feeder.ownership import Span
from wakemap.feeder.parcel import Parcel
from wakemap.feeder.seal import CLOSED, Seal
from wakemap.feeder.sealer import Sealer

FIRST, SECOND = (Seal("own", "http://own", feed) for feed in ("first", "second"))


@pytest.fixture
def backlog(tmp_path):
    with closing(Backlog.new(tmp_path / "running", LABEL)) as running:
        running.reseal(FIRST)
        yield running


async def planned(backlog, *sizes, kept=()):
    await backlog.read()
    watch = {"source": "", "t": 0, "seconds": 0}
    parcels = [Parcel("own", {"t": [0] * rows, "watch": watch}) for rows in sizes]
    backlog.plan(parcels, kept)
    return parcels


async def save(backlog, parcel, craft="own"):
    parcel.craft = craft
    await backlog.settle(parcel, Receipt("saved", craft, parcel.id, f"{craft} {parcel.id}"))


async def due(backlog):
    await (sealer := Sealer(None, None, backlog)).collect(backlog)
    return [seal for seal, _ in sealer._due]


async def drained(backlog, *craft):
    backlog.close_seal()
    for parcel, name in zip(await planned(backlog, *[1] * len(craft)), craft, strict=True):
        await save(backlog, parcel, name)
    return await due(backlog)


@pytest.mark.parametrize(("craft", "seals"), [("own own", 1), ("other own", 0), ("own other", 0)])
def test_a_seal_is_set_only_where_all_its_rows_were_saved(backlog, craft, seals):
    assert len(asyncio.run(drained(backlog, *craft.split()))) == seals


def test_no_seal_is_set_once_a_restore_has_taken_some_of_its_rows(backlog):
    [seal] = asyncio.run(drained(backlog, "own", "own"))
    fleet = SimpleNamespace(counted=AsyncMock(return_value=set()))
    assert not asyncio.run(seal.set(fleet, backlog.last))
    fleet.counted.assert_awaited_once_with("own", [backlog.last.token])


def test_a_running_feeders_seal_awaits_all_that_a_copy_may_hold(backlog):
    async def run():
        backlog.spool(Entry(stamp(), [row(0)]))
        backlog.reseal(SECOND)
        assert not await due(backlog)
        await planned(backlog, kept=[Span(0, 1, {1}, Batch(*np.zeros((5, 1)), None), 1, 0)])
        assert not await due(backlog)
        [whole] = await planned(backlog, 2)
        assert not await due(backlog)
        for part in backlog.divide(whole, 1):
            assert not await due(backlog)
            await save(backlog, part)
        await planned(backlog, 1)
        assert [seal[2:4] for seal in await due(backlog)] == [("first", CLOSED)]

    asyncio.run(run())


def test_copies_of_a_killed_run_share_a_seal_only_if_they_are_equal(backlog, tmp_path):
    numbers = []
    for copy, rows in enumerate([[row(0)], [], [row(1)]]):
        if rows:
            backlog.spool(Entry(stamp(), rows))
        asyncio.run(backlog.flush())
        for heir in Backlog.left_to(
            shutil.copytree(backlog.path.parent, tmp_path / f"{copy}"), LABEL, {}
        ):
            numbers.append(heir.seal.number)
            heir.close()
    assert numbers[0] == numbers[1] != numbers[2] and min(numbers) > CLOSED


@known("a seal at its own craft could outlast the rows")
def test_a_backlog_that_a_stand_in_saved_is_sealed(backlog):
    assert asyncio.run(drained(backlog, "other"))


@known("only its run can close a seal")
def test_an_earlier_copy_of_a_run_that_was_then_killed_is_sealed(backlog, tmp_path):
    backlog.spool(Entry(stamp(), [row(0)]))
    asyncio.run(backlog.flush())
    [heir] = Backlog.left_to(shutil.copytree(backlog.path.parent, tmp_path / "killed"), LABEL, {})
    heir.close()
    assert heir.seal.number == CLOSED


@pytest.mark.long
def test_a_copy_of_a_running_feeders_backlog_counts_once(feed, tmp_path):
    state, image = tmp_path / "wakemap", tmp_path / "image"
    with serving(ScriptedCraft(chance=lambda: "refused")) as craft:
        process, address = listening(feed, craft)
        until(lambda: craft.news and has_seal(state))
        first = has_seal(state).feed
        for rows in range(1, 5):
            broadcast([report(rows)], address)
            until(lambda rows=rows: craft.news["backlog"] == rows)
        until(lambda: craft.news["stalled_s"] > 9)
        process.send_signal(signal.SIGSTOP)
        os.waitid(os.P_PID, process.pid, os.WSTOPPED)
        shutil.copytree(state, image)
        process.send_signal(signal.SIGCONT)
        craft.chance = lambda: "saved"
        until(lambda: craft.feeds[first])
        process.kill()
        process, _ = listening(feed, craft, "--state-dir", image)
        process.terminate()
        assert finish(process)["saved_earlier"] == len(craft.rows()) == 4


def has_seal(state):
    for path in state.glob("live-*.sqlite"):
        with closing(sqlite3.connect(path)) as db:
            [(said,)] = db.execute("SELECT label FROM label")
            return msgspec.json.decode(said, type=Label).seal


@pytest.fixture
def copied(feed, make_fleet, tmp_path):
    """Five rows wait when a feeder's folder is copied. Then they are saved."""
    fleet, state, image = make_fleet(4), tmp_path / "wakemap", tmp_path / "image"

    def count():
        return Caller(fleet.running, 1).status()["measurements"]

    def put_back(craft):
        shutil.rmtree(state)
        shutil.copytree(image, state)
        return listening(feed, fleet.folder, "--craft", craft)

    process, address = listening(feed, fleet.folder, "--craft", "craft-000")
    for rows in 1, 2:
        broadcast([report(-rows)], address)
        until(lambda rows=rows: count() == rows)
    until(lambda: has_seal(state))
    fleet.kill(0)
    broadcast(map(report, range(5)), address)
    says(process, "Waiting")
    process.kill()
    process.wait()
    shutil.copytree(state, image)
    fleet.start(0)
    heir, _ = listening(feed, fleet.folder, "--craft", "craft-000", address=address)
    until(lambda: count() == 7)
    until(lambda: len([*state.glob("live-*.sqlite")]) == 1)
    heir.terminate()
    require(finish(heir)["waiting"] == 0)
    return fleet, put_back, count


@pytest.mark.long
@pytest.mark.parametrize("is_off", [False, True])
def test_a_killed_feeders_copy_counts_once_though_its_craft_is_off(copied, is_off):
    fleet, put_back, count = copied
    if is_off:
        fleet.kill(0)
        process, address = put_back("craft-001")
        says(process, "until craft-000 answers")
        broadcast([report(5, lon=-4.1)], address)
        until(lambda: count() >= 8)
        process.terminate()
        assert finish(process)["saved"] == 1
        fleet.start(0)
        fleet.wait_ready()
    process, address = put_back("craft-001")
    broadcast([report(6, lon=-3.9)], address)
    until(lambda: count() >= 8 + is_off)
    process.terminate()
    summary = finish(process)
    assert summary["saved"] == 1 and summary["saved_earlier"] >= 5
    assert count() == 8 + is_off
