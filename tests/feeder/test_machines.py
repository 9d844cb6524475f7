"""`feed` on other Pythons, cloned computers, new containers and accounts without a home."""

import shutil
import sqlite3
import time
from contextlib import closing
from types import SimpleNamespace

import numpy as np
import psutil
import pytest
from calls import Caller
from click.testing import CliRunner
from client.scripted import ScriptedCraft, reply, serving
from feeder.feeding import broadcast, finish, listening, report, write_table
from msgspec import msgpack
from readers.eight_rows import until
from readers.sentences import vdm

from wakemap.cli.feed import command
from wakemap.feeder import hours, memo
from wakemap.feeder.ledger import Ledger


def test_its_databases_open_where_sqlite_takes_only_keywords(tmp_path, monkeypatch):
    """As from Python 3.15."""
    connect = sqlite3.connect
    monkeypatch.setattr(sqlite3, "connect", lambda path, /, **named: connect(path, **named))
    with closing(Ledger(tmp_path, "ours")) as ledger:
        hours.record(tmp_path, "run", "ours", {}, True)
        assert ledger.sources() == []


def test_without_a_home_it_reads_a_file_and_asks_for_a_folder_to_send_it(tmp_path, monkeypatch):
    def no_home():
        raise RuntimeError("Could not determine home directory.")

    monkeypatch.setattr("pathlib.Path.home", no_home)
    table = str(write_table(tmp_path / "a.csv", 30))
    runner = CliRunner(env={"XDG_STATE_HOME": None, "WAKEMAP_SENSOR_KEY": "key"})
    assert len(runner.invoke(command, [table, "--dry-run"]).stdout.splitlines()) == 31
    refused = runner.invoke(command, [table, "--api", "http://127.0.0.1:1"])
    assert refused.exit_code == 2 and "--state-dir" in refused.stderr


@pytest.mark.parametrize(
    ("addresses", "are_one"),
    [
        (["b8:27:eb:00:00:01", "b8:27:eb:00:00:01"], True),
        (["b8:27:eb:00:00:01", "b8:27:eb:00:00:02"], False),
        (["02:42:ac:11:00:02", "02:42:ac:11:00:02"], False),
    ],
    ids=["a reboot", "two boards", "containers on two boards"],
)
def test_computers_of_one_image_are_told_apart(monkeypatch, addresses, are_one):
    names = set()
    for boot, address in enumerate(addresses):
        links = [
            SimpleNamespace(family=psutil.AF_LINK, address=it) for it in ("00:" * 5 + "00", address)
        ]
        monkeypatch.setattr(psutil, "net_if_addrs", lambda links=links: {"eth0": links})
        monkeypatch.setattr(memo, "BOOT", boot)
        names.add(memo.machine())
    assert len(names) == 2 - are_one


class Claimed(ScriptedCraft):
    """A source named `ais former` owns the water of `report`, and seems to run."""

    async def _water(self, request):
        self.news = msgpack.decode(await request.read())
        water = {"column": [19], "row": [19], "grades": [7], "tag": 1, "listened_s": 255}
        owner = {"name": "0 1", "stream": "s", "batches": len(self.folded), "until_t": 0} | water
        numbers = {its: 1 + (its != "ais former") for its in self.news["inherited"]}
        return reply(200, name="0 2", craft=300, owners=[owner], numbers=numbers)


@pytest.mark.long
def test_a_feeder_under_a_new_name_does_not_wait_for_its_former_self(feed, tmp_path):
    with serving(Claimed()) as craft:
        process, address = listening(feed, craft)
        until(lambda: craft.news)
        process.terminate()
        finish(process)
        [path] = tmp_path.glob("wakemap/*.memo")
        memo.Memo("scripted", "former").write(path)
        listening(feed, craft, address=address)
        broadcast([report(0)], address)
        until(craft.rows)
    assert craft.folded[0]["watch"]["age_s"] < 25  # An owner falls silent only after 30 s.


@pytest.mark.long
def test_a_clone_that_takes_a_running_feeder_for_its_former_self_doubles_no_lane(
    feed, make_fleet, tmp_path
):
    """Either may send the lane to their one craft, with the time for which it watched."""
    fleet, to = make_fleet(3), ("--craft", "craft-000")
    _, first = listening(feed, fleet.folder, *to)
    clone, second = listening(feed, fleet.folder, *to, "--state-dir", tmp_path / "clone")
    until(lambda: len([*tmp_path.glob("*/*.memo")]) == 2)
    clone.terminate()
    finish(clone)
    shutil.copy(*tmp_path.glob("wakemap/*.memo"), *tmp_path.glob("clone/*.memo"))
    listening(feed, fleet.folder, *to, "--state-dir", tmp_path / "clone", address=second)
    began_s = time.monotonic()
    for _ in range(20):
        north_m = 300 * np.arange(8) + 5.144 * (time.monotonic() - began_s)
        fields = {"speed": 10, "course": 0, "second": int(time.time()) % 60}
        lines = [
            vdm(mmsi=367000000 + v, lat=53.8 + m / 111_300, **fields)
            for v, m in enumerate(north_m.tolist())
        ]
        broadcast([line.encode() for line in lines], first, second)
        time.sleep(2)
    reply = Caller(fleet.running).get("/v1/patterns?period=all")[1]
    assert reply["measurements"] >= 8 * 20
    assert sum(pattern["vessels"] for pattern in reply["patterns"]) == pytest.approx(8, rel=0.15)
