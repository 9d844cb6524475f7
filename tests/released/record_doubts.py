"""Records a fleet that lost power at a bad time: `python tests/released/record_doubts.py VERSION`.

Run it with that release installed. Each batch has a size of its own, so a count tells which are in.

    craft-000  has a batch on its own disk alone, which it has answered `pending`. It has called
               another `absent`
    craft-001  has saved on both sides of a partition, and was discarded before that
    craft-002  lost its disk while craft-004 was off, has saved since, and still doubts its disk
    craft-003  was put back from a copy that lacks its last batch, and is still unsure of that copy
    craft-004  is off. It has had so many feeds, of one row each, that the others forget the first
"""

import json
import shutil
import signal
import subprocess
import sys
import tarfile
import tempfile
import time
from pathlib import Path

sys.path.append(str(Path(__file__).parent.parent))
from calls import Caller, eventually, rows

from wakemap.lab.launcher import LocalFleet


class Sensors:
    def __init__(self, running):
        self.craft, self.calls = [Caller(running, index) for index in range(5)], []

    def put(self, craft, feed, number):
        size = 1 + 3 * len(self.calls)
        call = {"craft": craft, "feed": feed, "number": number, "rows": size}
        path = f"/v1/feeds/{feed}/batches/{number}"
        self.calls.append(call | self.craft[craft].write("PUT", path, rows(size))[1])
        return self.calls[-1]["state"]

    def save(self, craft, batches=2):
        feed = self.craft[craft].feed()
        for number in range(1, batches + 1):
            assert self.put(craft, feed, number) == "saved"
        return feed


def record(folder):
    with LocalFleet(folder, 5, cuttable=True) as fleet:
        sensors, data = Sensors(fleet.running), [Path(its.data) for its in fleet.running.craft]
        feeds = [sensors.craft[4].feed() for _ in range(66)]
        for feed in feeds:
            assert sensors.craft[4].put(feed, 1, rows(1))[0] == 200
        for craft in range(5):
            sensors.save(craft)
        subprocess.run(
            [sys.executable, "-m", "wakemap", "discard", folder, "craft-001"], check=True
        )
        sensors.save(1)
        for sides in ([0, 1, 2], [3, 4]), ([0, 2], [1, 3, 4]):
            fleet.partition(sides)
            time.sleep(12)
            sensors.save(1)
        fleet.heal()
        ended = {"craft": 0, "feed": sensors.save(0), "number": 3}
        fleet.kill(0)
        fleet.start(0)
        assert sensors.craft[0].put(ended["feed"], 3, rows())[1]["state"] == "absent"
        fleet.kill(3, signal.SIGTERM)
        shutil.copytree(data[3], copy := folder.parent / "copy")
        fleet.start(3)
        sensors.craft[3].status()
        time.sleep(12)
        sensors.save(3)
        token = sensors.craft[0].status(",".join(call["token"] for call in sensors.calls))["token"]
        for craft in 2, 3, 4:
            fleet.kill(craft)
        for craft in 2, 3:
            shutil.rmtree(data[craft])
        shutil.copytree(copy, data[3])
        fleet.start(2)
        sensors.save(2)
        feed = sensors.save(0)
        fleet.start(3)
        eventually(lambda: sensors.craft[3].get("/v1/status")[0] == 503)
        assert sensors.craft[2].get("/v1/status")[0] == 503
        for craft in 1, 2, 3:
            fleet.kill(craft)
        assert sensors.put(0, feed, 3) == "pending"
        fleet.kill(0)
    (folder / "sides.json").unlink()
    said = {"calls": sensors.calls, "token": token, "feeds": feeds, "absent": ended}
    (folder / "said.json").write_text(json.dumps(said))


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as scratch:
        record(folder := Path(scratch) / "fleet")
        path = Path(__file__).parent / "doubts" / f"{sys.argv[1]}.tar.xz"
        with tarfile.open(path, "w:xz") as archive:
            archive.add(folder, ".", filter=lambda entry: None if "logs" in entry.name else entry)
