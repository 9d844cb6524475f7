"""The fleet knows which craft move, and names one that does so without saying what it watches."""

import itertools
import time
from dataclasses import replace

from calls import Caller, eventually
from click.testing import CliRunner

from wakemap import Sensor
from wakemap.area import Area
from wakemap.cli import _wakemap
from wakemap.client import body_of
from wakemap.lab.worlds import make_world

AREA = Area(width_m=16_000, height_m=16_000)
SECONDS = 500


def test_status_names_the_craft_that_moves_and_says_nothing(make_fleet):
    fleet, tokens = make_fleet(3, AREA), []
    knobs = {"fields": 2, "vessels": 400, "scan_s": 5, "off": 0}
    for craft, motion, says in (0, "roam", True), (1, "roam", False), (2, "stand", False):
        world = make_world("roam", 1, AREA, 3, motion=motion, **knobs)
        seconds = itertools.islice(world.traffic([craft], time.time() - SECONDS), SECONDS)
        with Sensor.of_fleet(fleet.folder, f"craft-00{craft}") as sensor:
            for _, batch, _ in itertools.chain(*seconds):
                saved = sensor.send(body_of(batch if says else replace(batch, watch=None)))
        tokens.append(saved.token)
    asked = Caller(fleet.running)
    eventually(lambda: not asked.status(",".join(tokens))["holding_back"])
    listed = [(one["moves"], one["watch_unsaid"]) for one in asked.get("/v1/fleet")[1]["craft"]]
    assert listed == [(True, False), (True, True), (False, False)]
    words = ["status", "--fleet", str(fleet.folder), "--craft", "craft-000"]
    assert (
        "without saying what was watched: craft-001." in CliRunner().invoke(_wakemap, words).output
    )
