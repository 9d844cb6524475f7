"""A feeder's own disk fails or is damaged. No row counts twice, and a live feed goes on."""

import asyncio
import errno
import os
import random
import shutil
import time
from contextlib import closing

import pytest
from client.scripted import ScriptedCraft, serving
from feeder.feeding import finish, write_table
from readers.sentences import T

from wakemap import WakemapError
from wakemap.feeder.ages import stamp
from wakemap.feeder.backlog import Backlog, Entry, Label
from wakemap.feeder.parcel import Parcel

LABEL = Label("udp://:1", frozenset(), "ours")


def row(number):
    return T + number, -4.0, 53.8, 1.0, 0.0, 367000000 + number, True


def inherited(folder):
    """The rows that a later feed would send, and what it says."""
    rows, notes = [], {}
    for backlog in Backlog.left_to(folder, LABEL, notes):
        with closing(backlog):
            rows += [row(t - T) for parcel in backlog.resume()[1] for t in parcel.body["t"]]
            rows += [its for _, entry in asyncio.run(backlog.read()) for its in entry.rows]
    return rows, " ".join(notes.values())


def flip(path, at):
    data = bytearray(path.read_bytes())
    data[at] ^= 4
    path.write_bytes(data)


def test_no_flush_succeeds_after_one_has_failed(tmp_path, monkeypatch):
    def fail_once(_):
        monkeypatch.undo()
        raise OSError(errno.ENOSPC, "No space left on device")

    async def two_calls(backlog):
        backlog.spool(Entry(stamp(), [row(0)]))
        return await asyncio.gather(backlog.flush(), backlog.flush(), return_exceptions=True)

    with closing(Backlog.new(tmp_path, LABEL)) as backlog:
        monkeypatch.setattr(os, "fsync", fail_once)
        assert list(map(type, asyncio.run(two_calls(backlog)))) == [WakemapError] * 2
        stored = backlog.path.stat().st_size
    assert backlog.path.stat().st_size == stored
    assert inherited(tmp_path) == ([row(0)], "")


@pytest.mark.parametrize("fault", ["sector", "bit"])
def test_damage_anywhere_in_an_old_backlog_costs_only_the_rows_near_it(tmp_path, fault):
    with closing(Backlog.new(tmp_path / "sound", LABEL)) as backlog:
        for number in range(100):
            backlog.spool(Entry(stamp(), [row(number)]))
    data, rng, every = backlog.path.read_bytes(), random.Random(0), set(map(row, range(100)))
    for at in range(0, len(data), 512):
        path = shutil.copytree(tmp_path / "sound", tmp_path / str(at)) / backlog.path.name
        if fault == "bit":
            flip(path, at + rng.randrange(512))
        else:
            path.write_bytes(data[:at] + bytes(512) + data[at + 512 :])
        rows, said = inherited(path.parent)
        assert len(set(rows)) == len(rows) and set(rows) <= every
        assert len(rows) == 100 or path.name in said
        if any(its[5].to_bytes(4) in data[at : at + 512] for its in every) and data[at] == 13:
            assert len(rows) >= 95  # That page is a leaf with some of them.


def test_damage_anywhere_in_a_killed_feeds_log_brings_no_sent_row_back(tmp_path):
    async def send(backlog):
        await backlog.in_thread(backlog.db.executescript, "PRAGMA wal_checkpoint(TRUNCATE)")
        for number in range(3):
            backlog.spool(Entry(stamp(), [row(number)]))
            await backlog.read()
            backlog.plan([parcel := Parcel("", {"t": [T + number]})], [])
            await backlog.flush()
            for state in "sent", "saved":
                backlog.note(parcel, state)
                await backlog.flush()

    with closing(Backlog.new(tmp_path / "running", LABEL)) as backlog:
        asyncio.run(send(backlog))
        killed = shutil.copytree(tmp_path / "running", tmp_path / "killed")
    log = f"{backlog.path.name}-wal"
    for at in range(100, (killed / log).stat().st_size, 1499):
        flip(shutil.copytree(killed, tmp_path / str(at)) / log, at)
        rows, said = inherited(tmp_path / str(at))
        assert rows == [] and "damaged" in said


@pytest.mark.parametrize("fault", ["sector", "bit"])
def test_damage_in_a_killed_feeds_log_costs_only_the_rows_near_it(tmp_path, fault):
    """Ten rows are saved, ten are in batches, and eighty are only heard."""

    async def hear(backlog):
        for number in range(100):
            backlog.spool(Entry(stamp(), [row(number)]))
            if number < 20:
                await backlog.read()
                backlog.plan([parcel := Parcel("", {"t": [T + number]})], [])
                for state in ("sent", "saved")[: 2 * (number < 10)]:
                    await backlog.flush()
                    backlog.note(parcel, state)
            await backlog.flush()

    with closing(Backlog.new(tmp_path / "running", LABEL)) as backlog:
        asyncio.run(hear(backlog))
        killed = shutil.copytree(tmp_path / "running", tmp_path / "killed")
    data = (killed / (log := f"{backlog.path.name}-wal")).read_bytes()
    for at in range(0, len(data), 7919):
        path = shutil.copytree(killed, tmp_path / str(at)) / log
        if fault == "bit":
            flip(path, at)
        else:
            path.write_bytes(data[:at] + bytes(512) + data[at + 512 :])
        rows, said = inherited(path.parent)
        assert len(set(rows)) == len(rows) >= 80  # One page holds all ten batches.
        assert set(rows) <= set(map(row, range(10, 100)))
        assert "damaged" in said


@pytest.mark.long
def test_a_killed_files_calls_are_in_its_ledger_and_in_no_log_beside_it(feed, tmp_path):
    table = write_table(tmp_path / "a.csv", 2000)
    with serving(ScriptedCraft(["saved"] * 4, lambda: "refused")) as craft:
        process = feed(table, craft)
        assert "Waiting" in process.stderr.readline()
        process.kill()
        process.wait()
        for log in tmp_path.glob("wakemap/*.sqlite-*"):
            log.unlink()
        craft.chance = lambda: "saved"
        finish(feed(table, craft))
    assert craft.rows() == list(range(T, T + 2000))


def test_a_damaged_ledger_of_files_stops_no_live_feed(tmp_path):
    (tmp_path / "feed-ours.sqlite").write_bytes(b"noise" * 1000)
    assert "feed-ours.sqlite cannot be read" in inherited(tmp_path)[1]


def test_a_backlog_from_before_a_reboot_is_dated_by_the_clock_as_it_goes_out(tmp_path, monkeypatch):
    boot, now_s, now_t = stamp()
    with closing(Backlog.new(tmp_path, LABEL)) as backlog:
        for early_s in 7, 0:
            backlog.spool(Entry((boot + 1, 50 - early_s, now_t - now_s - 9 - early_s), [row(0)]))
    for heir in Backlog.left_to(tmp_path, LABEL, {}):
        with closing(heir):
            heir.resume()
            stamps = [(boot, at_s, now_t) for at_s, _ in asyncio.run(heir.read())]
            parcels = [Parcel("", {"t": [T], "age_s": [0], "heard": its}) for its in stamps]
            heir.plan(parcels, [])
    monkeypatch.setattr(time, "time", lambda: now_t + 1e8)
    ages_s = [parcel.to_send()["age_s"][0] - 1e8 - now_s for parcel in parcels]
    assert ages_s == pytest.approx([16, 9], abs=0.01)


@pytest.mark.parametrize("has_rebooted", [False, True])
def test_a_batch_states_the_generation_of_its_oldest_row(tmp_path, has_rebooted):
    boot, now_s, now_t = stamp()
    with closing(Backlog.new(tmp_path, LABEL)) as backlog:
        backlog.spool(Entry((boot + has_rebooted, now_s, now_t), [row(0)]))
        backlog.learn("1.a", now_s - 100)
        backlog.learn("2.b", now_s - 10)
    for heir in Backlog.left_to(tmp_path, LABEL, {}):
        with closing(heir):
            heir.resume()
            [(at_s, _)] = asyncio.run(heir.read())
            heard = boot, at_s, now_t
            parcels = [Parcel("", {"t": [T], "age_s": [s], "heard": heard}) for s in (5, 50, 500)]
            heir.plan(parcels, [])
    bodies = [parcel.to_send() for parcel in parcels]
    assert [body["generation"] for body in bodies] == ["2.b", "1.a", None]
    assert [body["waited_s"] >= 1e9 for body in bodies] == [has_rebooted, has_rebooted, False]
