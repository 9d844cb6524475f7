"""A ledger that is damaged under a running craft."""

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
