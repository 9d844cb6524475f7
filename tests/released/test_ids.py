"""Patterns keep their ids, and so their names, when traffic goes on after an upgrade."""

import tarfile
from pathlib import Path

import pytest
from calls import Caller, rows
from released.upgrading import write_off_the_sunk_craft

from wakemap.lab.launcher import LocalFleet


@pytest.mark.long
@pytest.mark.parametrize("release", ["0.1.0", "0.2.0", "0.6.0"])
def test_ids_outlast_each_crafts_first_batch(tmp_path, release):
    with tarfile.open(Path(__file__).parent / f"{release}.tar.xz") as files:
        files.extractall(tmp_path, filter="data")
    write_off_the_sunk_craft(tmp_path)
    with LocalFleet(tmp_path) as fleet:
        craft = Caller(fleet.running)

        def ids():
            return {p["id"] for p in craft.get("/v1/patterns?period=all")[1]["patterns"]}

        before = ids()
        for each in range(4):
            craft.status(Caller(fleet.running, each).save(rows(5))["token"])
        assert before and ids() == before
