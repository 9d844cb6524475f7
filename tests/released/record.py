"""Records what the installed wakemap stores: `python tests/released/record.py VERSION`.

The archive holds a throw-away fleet's whole folder, with its keys, and what its craft answered.
From 0.2.0 on it had a fifth craft, which saved its share, sank and was retired.

From 0.9.0 on it has a station with an event, places and names, and a feeder that was killed with
rows in its spool. The station was off at the end, so some days lie only at their craft: sealed,
and open.
"""

import json
import shutil
import signal
import subprocess
import sys
import tarfile
import tempfile
import time
from datetime import date
from pathlib import Path

sys.path.append(str(Path(__file__).parent.parent))
from calls import Caller, eventually, rows
from history.asking import send, station
from history.lanes import GATE, GRID, MONDAY, ZONE, scans

from wakemap import places
from wakemap.area import Area
from wakemap.client import Sensor, body_of
from wakemap.lab.launcher import LocalFleet

POINT = "/v1/velocity?x=3000&y=3000"
LANES_DAYS = "2026-01-05", "2026-01-31"
STATION, PIPED_VESSELS = 5, 5
HEADER = b"BaseDateTime,LAT,LON,SOG,COG,MMSI\n"


def wakemap(*words):
    subprocess.run([sys.executable, "-m", "wakemap", *map(str, words)], check=True)


def feeder(folder):
    command = [sys.executable, "-m", "wakemap", "feed", "-", "--fleet", folder, "--craft"]
    command += ["craft-003", "--state-dir", folder / "feeder"]
    return subprocess.Popen(command, stdin=subprocess.PIPE, bufsize=0)


def pipe_live_rows(process, area, seconds, began_t):
    """Of vessels that sail east at ten knots."""
    for _ in range(seconds):
        t, lines = int(time.time()), ""
        for vessel in range(PIPED_VESSELS):
            lon, lat = area.to_lonlat(1000 + 5.144 * (t - began_t), 9000 + 100 * vessel)
            when = time.strftime("%Y-%m-%dT%H:%M:%S", time.gmtime(t))
            lines += f"{when},{lat:.6f},{lon:.6f},10,90,36700000{vessel}\n"
        process.stdin.write(lines.encode())
        time.sleep(1)


def close_the_lane(fleet):
    for day in 0, 1, 2, 8:
        with Sensor.of_fleet(fleet.folder, "craft-000") as sensor:
            for batch in map(body_of, scans(GRID.start(MONDAY + day) + 12 * 3600, 60, 60)):
                watch = batch.pop("watch")
                sensor.send(None if day == 8 else batch, watch)


def name_places(fleet):
    def place(name, kind, x, y):
        lon, lat = fleet.running.area.to_lonlat(x, y)
        return places.Place(name, kind, lon.tolist(), lat.tolist())

    named = [place("The Bar", "gate", **GATE), place("Bahía", "zone", **ZONE)]
    (file := fleet.folder / "places.geojson").write_text(json.dumps(places.geojson(named)))
    wakemap("places", fleet.folder, file)


def name_patterns(fleet):
    """One from the folder, and one by an operator, of which the folder has not heard."""
    first, second, *_ = (p["id"] for p in Caller(fleet.running).get("/v1/patterns")[1]["patterns"])
    wakemap("name", fleet.folder, first, "Fairway")
    wakemap("keys", fleet.folder, "--add-operator", "ann")
    (key,) = fleet.folder.rglob("ann.key")
    wakemap("rename", second, "Ann's lane", "--api", fleet.running.craft[1].api, "--key-file", key)
    eventually(lambda: "Ann's" in str(Caller(fleet.running).get("/v1/patterns")[1]))


def days(fleet, first, last, token=""):
    with station(fleet, token=token) as operator:
        return operator.past_gate(first, last, "day", whole=True, **GATE)["periods"]


def record(folder):
    area, today = Area(width_m=10_000, height_m=10_000), date.today().isoformat()
    with LocalFleet(folder, 5, area, shore=1) as fleet:
        name_places(fleet)
        close_the_lane(fleet)
        wakemap("sim", "--fleet", folder, "--world=fields4", "--seconds=120", "--fast", "--yes")
        wakemap("settle", "--fleet", folder)
        days(fleet, today, today)
        with station(fleet) as operator:
            said = {"events": eventually(operator.events, 700), "today": today}
        fleet.kill(4)
        shutil.rmtree(fleet.running.craft[4].data)
        wakemap("retire", folder, "craft-004")
        name_patterns(fleet)
        fleet.kill(STATION, signal.SIGTERM)
        for day in range(14, 24):  # Eight days fill a tally.
            send(fleet, 2, day)
        craft, piping = Caller(fleet.running), feeder(folder)
        wakemap("settle", "--fleet", folder, "--craft", "craft-000")
        before = eventually(lambda: not (its := craft.status())["holding_back"] and its)
        piping.stdin.write(HEADER)
        pipe_live_rows(piping, area, 20, began_t := time.time())
        piped = before["measurements"] + 20 * PIPED_VESSELS
        eventually(lambda: craft.status()["measurements"] == piped)
        piping.send_signal(signal.SIGSTOP)
        feed = craft.feed()
        saved = craft.put(feed, 1, rows())[1]
        eventually(lambda: not craft.status(saved["token"]).get("holding_back"))
        said |= {"feed": feed, "saved": saved, "status": craft.status(saved["token"])}
        said |= {"patterns": craft.get("/v1/patterns")[1]["patterns"]}
        said |= {"candidates": craft.get(POINT)[1]["candidates"]}
        said |= {"places": craft.get("/v1/places")[1]}
        for index in range(4):
            Caller(fleet.running, index).status(said["status"]["token"])
    piping.send_signal(signal.SIGCONT)
    pipe_live_rows(piping, area, 10, began_t)
    piping.kill()
    piping.wait()
    return said | {"unsent": 10 * PIPED_VESSELS}


def ask_for_the_past(folder, said):
    with LocalFleet(folder) as fleet:
        token = said["status"]["token"]
        return {"days": days(fleet, *LANES_DAYS, token) + days(fleet, *[said["today"]] * 2, token)}


def keep(entry):
    return None if "logs" in entry.name else entry


if __name__ == "__main__":
    with (
        tempfile.TemporaryDirectory() as scratch,
        tarfile.open(Path(__file__).parent / f"{sys.argv[1]}.tar.xz", "w:xz") as archive,
    ):
        said = record(folder := Path(scratch) / "fleet")
        archive.add(folder, ".", filter=keep)
        (folder / "said.json").write_text(json.dumps(said | ask_for_the_past(folder, said)))
        archive.add(folder / "said.json", "./said.json")
