"""`wakemap patterns --since`."""

import json

import numpy as np
from calls import Caller, eventually
from click.testing import CliRunner
from ordered_traffic import BEND, EAST, START_T, WEST

import wakemap
from wakemap.cli import _wakemap
from wakemap.lab.worlds.voyages import HOUR_S, batches


def test_routes_that_are_new_or_closed_are_named_and_no_other(make_fleet):
    fleet, rng = make_fleet(3), np.random.default_rng(0)
    rows = [
        batch.columns()
        for arc, first, hours in ((EAST, 0, 5), (WEST, 0, 2), (BEND, 3, 2))
        for batch in batches([arc], rng, START_T + first * HOUR_S, hours * HOUR_S, 60)
    ]
    with wakemap.Sensor.of_fleet(fleet.folder) as sensor:
        sensor.send({name: np.concatenate([each[name] for each in rows]) for name in rows[0]})
    eventually(lambda: not Caller(fleet.running).status()["holding_back"])

    def run(hour, *more):
        where = "--fleet", str(fleet.folder), "--craft", "craft-000"
        words = "patterns", "--since", str(START_T + hour * HOUR_S), *where, *more
        return CliRunner().invoke(_wakemap, words).stdout

    changes = json.loads(run(1, "--json"))
    speeds = {
        change: [round(each["speed"]) for each in changes[change]] for change in ("new", "closed")
    }
    assert changes["version"] and changes["token"] and changes["digest"]
    assert speeds == {"new": [BEND.speed_m_s], "closed": [WEST.speed_m_s]}
    assert "1 new and 1 closed" in run(1) and "0 new and 0 closed" in run(4)
