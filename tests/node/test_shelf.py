"""The file of old pages and pieces."""

import shutil
import sqlite3
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, suppress
from pathlib import Path
from random import Random

import pytest

from wakemap.client import Operator, Sensor
from wakemap.node.storage.store import Store
from wakemap.replication import SHELF, STAMPS
from wakemap.replication.state.links import depth_in, name_of


def items_of(craft, count=40):
    """Pages, and pieces under their names and serials."""
    found = [Random(craft * count + depth).randbytes(700) for depth in range(count)]
    pages = {name_of(b"p", craft, data, depth): data for depth, data in enumerate(found, 1)}
    return pages | {name_of(b"o", craft, data) + bytes(6): data[::-1] for data in found}


def shelve(store, items):
    store.commit({"state": b"kept", **{SHELF + key.hex(): data for key, data in items.items()}})


def found(store, keys):
    return {key: data for key in keys if (data := store.shelf.get(key))}


def test_pages_and_pieces_are_kept_beside_the_ledger(tmp_path):
    items = items_of(1)
    pieces = sorted(key for key in items if key.startswith(b"o"))
    with Store(tmp_path, "a") as store:
        shelve(store, items)
        shelve(store, {pieces[0]: b""})
    with Store(tmp_path, "a") as store:
        assert store.records == {"state": b"kept"}
        assert found(store, [*items, *items_of(2)]).keys() == items.keys() - {pieces[0]}
        assert sorted(store.shelf.piece_keys()) == pieces[1:]


@pytest.mark.parametrize("is_open", [False, True])
@pytest.mark.parametrize("seed", range(40))
def test_damage_gives_nothing_false_and_is_made_good_by_fetching_again(tmp_path, seed, is_open):
    items, random, path = items_of(1), Random(seed), tmp_path / "shelf.db"

    def damage():
        with open(path, "r+b") as file:
            file.seek(random.randrange(path.stat().st_size))
            file.write(random.randbytes(random.choice((1, 30, 5000))))

    with Store(tmp_path, "a") as store:
        shelve(store, items)
    if not is_open:
        damage()
    with Store(tmp_path, "a") as store:
        if is_open:
            damage()
        assert found(store, items).items() <= items.items()
        for _ in range(2):
            shelve(store, items)
        assert found(store, items) == items


def test_a_damaged_file_keeps_all_that_can_be_read_but_its_stamps(tmp_path):
    items, stamp, path = items_of(1), STAMPS + bytes(8), tmp_path / "shelf.db"
    with Store(tmp_path, "a") as store:
        shelve(store, items | {stamp: STAMPS})
    path.write_bytes(path.read_bytes().replace(rotten := [*items.values()][5], bytes(len(rotten))))
    with Store(tmp_path, "a") as store:
        assert len(found(store, items)) == len(items) - 1
        shelve(store, items_of(2))
        assert len(found(store, items)) == len(items) - 1
        assert store.shelf.get(stamp) is None


def test_a_file_that_is_removed_under_a_running_craft_is_written_anew(tmp_path):
    with Store(tmp_path, "a") as store:
        shelve(store, items_of(1))
        (tmp_path / "shelf.db").unlink()
        shelve(store, items_of(2))
    with Store(tmp_path, "a") as store:
        assert found(store, items := items_of(1) | items_of(2)) == items


def test_all_beyond_a_long_run_of_deleted_pieces_and_a_damaged_part_is_kept(tmp_path):
    deleted = [name_of(b"o", 3, b"") + serial.to_bytes(6) for serial in range(30_000)]
    early, late, path = items_of(1), items_of(2), tmp_path / "shelf.db"
    with Store(tmp_path, "a") as store:
        for items in dict.fromkeys(deleted, b"piece"), early, late, dict.fromkeys(deleted, b""):
            shelve(store, items)
    data = bytearray(path.read_bytes())
    start = data.find([*early.values()][20]) // 4096 * 4096
    data[start : start + 4096] = b"\xff" * 4096
    path.write_bytes(data)
    with Store(tmp_path, "a") as store:
        assert len(found(store, early)) < len(early)
        shelve(store, items_of(4))
        assert (tmp_path / "shelf.damaged").exists()
        assert found(store, late) == late and len(found(store, early)) > len(early) - 10


def test_reads_go_on_while_a_write_cannot_end(tmp_path):
    """Another connection's lock stands for the disk that holds the write up."""
    with Store(tmp_path, "a") as store, ThreadPoolExecutor(1) as writer:
        shelve(store, items := items_of(1))
        with closing(sqlite3.connect(tmp_path / "shelf.db", isolation_level=None)) as other:
            other.execute("BEGIN EXCLUSIVE")
            write = writer.submit(store.shelf.write, items_of(2))
            assert all(found(store, items) == items for _ in range(20))
            assert not write.done()
        write.result()
        assert found(store, items_of(2)) == items_of(2)


def test_it_leaves_a_disk_s_last_room_to_the_ledger(tmp_path, monkeypatch):
    nearly_full = shutil.disk_usage(tmp_path)._replace(free=10 << 20)
    monkeypatch.setattr(shutil, "disk_usage", lambda _: nearly_full)
    with Store(tmp_path, "a") as store:
        shelve(store, items_of(1))
        assert not found(store, items_of(1))
    assert not (tmp_path / "shelf.db").exists()


SMALL_CAPS = """
import dataclasses, functools, runpy
from wakemap.node import bodies, driver
from wakemap.replication import Craft, Limits
driver.Craft = functools.partial(Craft, limits=Limits(unshelved_bytes=0, link_weight=9))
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
            return {
                depth_in(name)
                for (name,) in db.execute("SELECT name FROM pages")
                if name[:1] == b"p"
            }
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
    fleet.kill(3)
    (Path(fleet.running.craft[3].data) / "shelf.db").unlink()
    fleet.start(3)
    wait_for(lambda: shelved(3) >= {1, 2, 3, 4})
    for craft in fleet.running.craft[3:]:
        with Operator(craft.api, fleet.running.operator_key, patience_s=30) as operator:
            assert operator.status()["batches"] == 12
