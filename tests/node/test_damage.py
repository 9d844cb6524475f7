"""A ledger that is damaged, removed or hung under a running craft."""

import os
import shutil
from pathlib import Path

import numpy as np
import psutil
import pytest
from calls import Caller, eventually, rows

from wakemap.lab.launcher import LocalFleet


@pytest.mark.long
def test_it_is_set_aside_and_the_craft_goes_on_with_every_batch(tmp_path):
    with LocalFleet(tmp_path, 4) as fleet:
        craft, data = Caller(fleet.running), Path(fleet.running.craft[0].data)
        random, feed, number, saved = np.random.default_rng(0), craft.feed(), 1, 0
        while not (data / "ledger.damaged").exists():
            assert saved < 3000
            if saved % 50 == 49:
                with open(data / "ledger.db", "r+b") as file:
                    file.write(bytes(4 * 4096))
            x, y = random.uniform(0, 39_000, (2, 200)).tolist()
            status, _ = craft.put(feed, number, rows(200, x=x, y=y))
            assert status in (200, 409)
            saved += status == 200
            feed, number = (feed, number + 1) if status == 200 else (craft.feed(), 1)
        token = craft.save(rows(200))["token"]
        assert eventually(lambda: craft.status(token)["measurements"] == 200 * (saved + 1))
        assert psutil.Process(fleet.pid(0)).status() != psutil.STATUS_ZOMBIE


def metric(craft, name):
    lines = craft.get("/metrics")[1].decode().splitlines()
    return next(float(line.split()[1]) for line in lines if line.startswith(f"wakemap_{name} "))


@pytest.mark.long
def test_idle_craft_whose_ledgers_are_all_removed_lose_no_batch(tmp_path):
    with LocalFleet(tmp_path, 3) as fleet:
        craft, folders = Caller(fleet.running), [Path(its.data) for its in fleet.running.craft]
        token = craft.save(rows())["token"]
        for index, folder in enumerate(folders):
            (folder / "ledger.db").unlink()
            eventually(lambda i=index: metric(Caller(fleet.running, i), "disk_errors_total"))
        for index in range(3):
            fleet.kill(index)
        shutil.rmtree(folders[0])
        for index in range(3):
            fleet.start(index)
        assert craft.status(token)["measurements"] == 3


@pytest.mark.long
def test_a_write_that_hangs_shows_in_the_crafts_health_until_it_ends(tmp_path):
    with LocalFleet(tmp_path, 4) as fleet:
        craft, data = Caller(fleet.running), Path(fleet.running.craft[0].data)
        fleet.kill(0)
        (draft := data / "checkpoint.new").unlink(missing_ok=True)
        os.mkfifo(draft)  # Opening it waits for a reader.
        Caller(fleet.running, 1).save(rows())
        fleet.start(0)
        eventually(lambda: "disk" in craft.get("/v1/status")[1]["error"])
        eventually(lambda: craft.get("/healthz")[0] == 503)
        assert metric(craft, "disk_errors_total") and not metric(craft, "ready")
        with open(draft, "rb") as pipe:
            pipe.read()
        assert craft.status()["measurements"] == 3
        assert craft.get("/healthz")[0] == 200 and metric(craft, "ready")
