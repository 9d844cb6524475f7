"""Records what the installed wakemap stores: `python tests/released/record.py VERSION`.

The archive holds a throw-away fleet's whole folder, with its keys, and what its craft answered.
From 0.2.0 on it had a fifth craft, which saved its share, sank and was retired.
"""

import json
import shutil
import subprocess
import sys
import tarfile
import tempfile
from pathlib import Path

sys.path.append(str(Path(__file__).parent.parent))
from calls import Caller, eventually, rows

from wakemap.area import Area
from wakemap.lab.launcher import LocalFleet

POINT = "/v1/velocity?x=3000&y=3000"


def record(folder):
    area = Area(width_m=6000, height_m=6000)
    with LocalFleet(folder, 5, area) as fleet:
        traffic = ["--fleet", folder, "--world", "fields4", "--seconds", "120", "--fast"]
        subprocess.run([sys.executable, "-m", "wakemap", "sim", *traffic], check=True)
        fleet.kill(4)
        shutil.rmtree(fleet.running.craft[4].data)
        subprocess.run([sys.executable, "-m", "wakemap", "retire", folder, "craft-004"], check=True)
        craft = Caller(fleet.running)
        feed = craft.feed()
        saved = craft.put(feed, 1, rows())[1]
        eventually(lambda: not craft.status(saved["token"]).get("holding_back"))
        said = {"feed": feed, "saved": saved, "status": craft.status(saved["token"])}
        said |= {"patterns": craft.get("/v1/patterns")[1]["patterns"]}
        said |= {"candidates": craft.get(POINT)[1]["candidates"]}
        for index in range(4):
            Caller(fleet.running, index).status(said["status"]["token"])
    (folder / "said.json").write_text(json.dumps(said))


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as scratch:
        record(folder := Path(scratch) / "fleet")
        with tarfile.open(Path(__file__).parent / f"{sys.argv[1]}.tar.xz", "w:xz") as archive:
            archive.add(folder, ".", filter=lambda entry: None if "logs" in entry.name else entry)
