"""Two bad disks leave the map of real craft on radios as it would be without them.

The checker of `wakemap chaos` holds counts and sums of vessel time. This also holds which lanes are
listed, and how many vessels each has.
"""

import json
import os
import shutil
import signal
import subprocess
import sys
from pathlib import Path

import numpy as np
import psutil
import pytest
from calls import Caller, eventually
from scenes import AREA, START_T, fuse, lane
from tools import need

from wakemap import model
from wakemap.batch import Batch, Disc, Watch
from wakemap.lab.air import Air
from wakemap.lab.chaos.means import Means
from wakemap.lab.launcher import LocalFleet

CRAFT = 8
LANES = {
    "steady": lane((10, 1), (9, 19), vessels=15),
    "new": lane((2, 18), (18, 13), vessels=10, speed=4),
}


def scan(second, seconds, *names):
    lanes = [(k, LANES[name]) for k, name in enumerate(LANES) if name in names]
    states = {k: flow(np.random.default_rng(k), second) for k, flow in lanes}
    tracks = np.concatenate([100 * k + np.arange(len(z)) for k, z in states.items()])
    z = np.vstack([*states.values()])
    z += np.random.default_rng(second).normal(0, (5, 5, 0.15, 0.15), z.shape)
    watch = Watch(START_T + second, seconds, Disc(10_000, 10_000, 14_000))
    return Batch(np.full(len(z), START_T + second), *z.T, tracks, watch)


UNDONE = [scan(s, 30, "steady") for s in range(30, 301, 30)]
"""The craft is rolled back to the third of these."""
BOOT = [scan(s, 10, "steady", "new") for s in range(310, 531, 10)]
"""Its next boot, whose keepers change after the nineteenth."""


def as_call(batch):
    names, watch = ("t", "x", "y", "vx", "vy", "track"), batch.watch
    water = {"x": watch.water.x, "y": watch.water.y, "range_m": watch.water.range_m}
    columns = {name: getattr(batch, name).tolist() for name in names}
    return columns | {"watch": {"t": watch.t, "seconds": watch.seconds, **water}}


def replies_after_two_bad_disks(folder):
    """It needs a process of its own, which it moves into a private network."""
    air = Air(Means().network(), np.zeros((CRAFT, 2)), 1000, 0.05)
    with LocalFleet(folder / "fleet", CRAFT, AREA, air=air) as fleet:
        hosts = [craft.peer.rpartition(":")[0] for craft in fleet.running.craft]
        data, sensor = Path(fleet.running.craft[0].data), Caller(fleet.running)

        def cut_off(*some):
            side = {hosts[craft] for craft in some}
            air.cut((a, b) for a in hosts for b in hosts if (a in side) != (b in side))

        def save(feed, batches, first, stop):
            for number in range(first + 1, stop + 1):
                status, reply = sensor.put(feed, number, as_call(batches[number - 1]))
                assert status == 200, reply
            return reply["token"]

        token = save(feed := sensor.feed(), UNDONE, 0, 3)
        Caller(fleet.running, CRAFT - 1).status(token)
        fleet.kill(0, signal.SIGSTOP)
        eventually(lambda: psutil.Process(fleet.pid(0)).status() == psutil.STATUS_STOPPED)
        shutil.copytree(data, folder / "copy")
        fleet.kill(0, signal.SIGCONT)
        cut_off(0, 1, 2)
        undone = save(feed, UNDONE, 3, len(UNDONE))

        fleet.kill(0)
        cut_off(1, 2)
        shutil.rmtree(data)
        shutil.copytree(folder / "copy", data)
        fleet.start(0)
        cut_off(1, 2, 3, 4, 5)
        save(feed := sensor.feed(), BOOT, 0, 19)
        cut_off(1, 2, 6, 7)
        token = f"{undone},{save(feed, BOOT, 19, len(BOOT))}"

        fleet.kill(0)
        shutil.rmtree(data)
        data.mkdir(mode=0o700)
        cut_off()
        fleet.start(0)
        reader = Caller(fleet.running, 1)

        def mended():
            reader.write("POST", "/v1/settle")
            status = reader.status(token)
            return not (status["off_map"] or status["holding_back"]) and status

        status = eventually(mended, within_s=120)
        queries = "", "?period=all"
        return status, [reader.get(f"/v1/patterns{query}", token)[1] for query in queries]


@pytest.mark.long
def test_a_rollback_new_keepers_and_a_lost_disk_change_no_lane(tmp_path):
    need("nft", "ip")
    environment = os.environ | {"PYTHONPATH": os.pathsep.join(sys.path)}
    said = subprocess.check_output([sys.executable, __file__, tmp_path], env=environment)
    status, replies = json.loads(said)
    batches, learner = UNDONE + BOOT, model.Learner()
    assert (status["batches"], status["measurements"]) == (len(batches), sum(map(len, batches)))
    sound = fuse({"craft": [learner.fold(batch) for batch in batches][-1]})
    assert len(sound.during("all").patterns) == 2
    for reply, due in zip(replies, (sound, sound.during("all")), strict=True):
        found = sorted(reply["patterns"], key=lambda its: its["course"])
        lanes = sorted(due.patterns, key=lambda its: its.course_deg)
        assert [its["measurements"] for its in found] == pytest.approx(
            [its.measurements for its in lanes], rel=0.02
        )
        assert [its["vessels"] for its in found] == pytest.approx(
            [its.vessels for its in lanes], rel=0.15
        )


if __name__ == "__main__":
    print(json.dumps(replies_after_two_bad_disks(Path(sys.argv[1]))))
