"""The file of old pages."""

import shutil
import sqlite3
import sys
import time
from contextlib import closing, suppress
from pathlib import Path
from random import Random

import pytest

from wakemap.client import Sensor
from wakemap.node.storage.store import Store
from wakemap.replication import SHELF
from wakemap.replication.state.links import depth_in, name_of


def pages_of(craft, count=40):
    found = (Random(craft * count + depth).randbytes(700) for depth in range(count))
    return {name_of(b"p", craft, data, depth): data for depth, data in enumerate(found, 1)}


def shelve(store, pages):
    store.commit({"state": b"kept", **{SHELF + name.hex(): data for name, data in pages.items()}})


def test_pages_leave_the_ledger_and_come_back_in_runs_of_one_craft(tmp_path):
    first, second = pages_of(1), pages_of(2)
    with Store(tmp_path, "a") as store:
        shelve(store, first | second)
    with Store(tmp_path, "a") as store:
        assert store.records == {"state": b"kept"}
        assert store.shelf.recall([[*first][9]], 3) == dict([*first.items()][7:10])
        assert store.shelf.recall([[*second][1]], 24) == dict([*second.items()][:2])
        assert store.shelf.recall([*pages_of(1, 7)], 24) == {}


@pytest.mark.parametrize("seed", range(40))
def test_damage_gives_no_false_page_and_is_made_good_by_fetching_again(tmp_path, seed):
    pages, random, path = pages_of(1), Random(seed), tmp_path / "shelf.db"
    with Store(tmp_path, "a") as store:
        shelve(store, pages)
        with open(path, "r+b") as file:
            file.seek(random.randrange(path.stat().st_size))
            file.write(random.randbytes(random.choice((1, 30, 5000))))
        assert store.shelf.recall([*pages], 1).items() <= pages.items()
        for _ in range(2):
            shelve(store, pages)
        assert store.shelf.recall([*pages], 1) == pages and store.shelf.takes_pages


def test_it_leaves_a_disk_s_last_room_to_the_ledger(tmp_path, monkeypatch):
    nearly_full = shutil.disk_usage(tmp_path)._replace(free=10 << 20)
    monkeypatch.setattr(shutil, "disk_usage", lambda _: nearly_full)
    with Store(tmp_path, "a") as store:
        shelve(store, pages_of(1))
        assert not store.shelf.takes_pages
    assert not (tmp_path / "shelf.db").exists()


SMALL_CAPS = """
import dataclasses, runpy
from wakemap.node import bodies, driver
from wakemap.replication.saving import pages, writer
pages._SPARE_PAGES, pages._WARDS, writer._HEAVIEST_LINK = 0, 1, 9
driver.codec_of = lambda *given: dataclasses.replace(bodies.codec_of(*given), window=27)
runpy.run_module("wakemap", run_name="__main__")
"""


@pytest.mark.long
def test_a_real_craft_fills_its_shelf_and_serves_another_from_it(make_fleet):
    fleet = make_fleet(5, idle=True)
    for craft in fleet.running.craft:
        craft.command[: craft.command.index("node")] = sys.executable, "-c", SMALL_CAPS

    def shelved(index):
        path = Path(fleet.running.craft[index].data) / "shelf.db"
        with (
            suppress(sqlite3.Error),
            closing(sqlite3.connect(f"file:{path}?mode=ro", uri=True)) as db,
        ):
            return {depth_in(name) for (name,) in db.execute("SELECT name FROM pages")}
        return set()

    def wait_for(holds):
        end = time.monotonic() + 300
        while not holds():
            assert time.monotonic() < end and not fleet.reap().keys() - stopped
            time.sleep(0.2)

    stopped = set()
    for index in range(3):
        fleet.start(index)
    fleet.wait_ready()
    with Sensor(fleet.running.craft[0].api, fleet.running.sensor_key) as sensor:
        for number in range(12):
            sensor.send({"t": [1.7e9 + number], "x": [0.0], "y": [0.0], "vx": [1.0], "vy": [0.0]})
    fleet.start(3)
    wait_for(lambda: shelved(3) >= {1, 2, 3, 4})
    for index in range(3):
        fleet.kill(index)
        stopped.add(fleet.running.craft[index].name)
    fleet.start(4)
    wait_for(lambda: shelved(4) >= {1, 2, 3, 4})
