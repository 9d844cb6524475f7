"""Real craft adopt the map's ids as they fold, with no reader to prompt them."""

import numpy as np
from calls import Caller, eventually
from click.testing import CliRunner
from scenes import AREA, START_T, lane

from wakemap.cli import _wakemap

STRETCHES = lane((1, 8), (5, 8), vessels=20), lane((5, 8), (12, 8)), lane((12, 8), (19, 8))


def test_an_id_outlives_the_craft_that_first_saw_its_lane(make_fleet):
    fleet = make_fleet(3, AREA)
    craft, token = [Caller(fleet.running, index) for index in range(3)], None
    for hour in range(3):
        for index, stretch in enumerate(STRETCHES):
            craft[index].status(token)
            for second in range(3600 * hour, 3600 * hour + 5):
                x, y, vx, vy = stretch(np.random.default_rng([hour, index]), second).T.tolist()
                track = [f"{hour}-{vessel}" for vessel in range(len(x))]
                batch = {"t": [START_T + second] * len(x), "x": x, "y": y, "vx": vx, "vy": vy}
                token = craft[index].save(batch | {"track": track})["token"]

    def listed():
        status, reply, _ = craft[2].get("/v1/patterns?period=all", token)
        return reply["patterns"] if status == 200 else []

    (before,) = eventually(listed)
    assert before["craft"] == ["craft-000", "craft-001", "craft-002"]
    assert not CliRunner().invoke(_wakemap, ["discard", str(fleet.folder), "craft-000"]).exit_code
    (after,) = eventually(lambda: [p for p in listed() if "craft-000" not in p["craft"]])
    assert after["id"] == before["id"]
