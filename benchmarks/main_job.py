"""The main job: 16 real craft take the New York week and two live sensors, through faults.

python benchmarks/main_job.py new_york_2020-12-01_to_07.csv.gz

The faults come as the file's rows are saved. They are kills of craft and of the file's feeder, a
partition, a lost disk and a discard. It exits 1 unless every check holds.
"""

import json
import os
import random
import shutil
import subprocess
import sys
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path
from tempfile import TemporaryDirectory
from threading import Event

import click
import numpy as np

from wakemap import Operator, Sensor, WakemapError
from wakemap.client import reflects
from wakemap.lab.launcher import LocalFleet

CRAFT, VESSELS, SPEED_M_S, LANE_M = 16, 20, 8.0, 1500
WAKEMAP = sys.executable, "-P", "-m", "wakemap"
WEST_M, BAD_M, MENDED_M, PIPED_M = 1000, 38_000, 35_000, 32_000
"""The live lanes run east over New Jersey's land, where the file has no rows."""


def lane(y):
    """One scan. A vessel that reaches the lane's end is followed by a new one."""
    t = time.time()
    laps, along = np.divmod(t * SPEED_M_S + np.arange(VESSELS) * LANE_M / VESSELS, LANE_M)
    track = laps.astype(int) % 10_000 * VESSELS + np.arange(VESSELS)
    same = {name: np.full(VESSELS, its) for name, its in (("t", t), ("vx", SPEED_M_S), ("vy", 0))}
    return same | {"x": WEST_M + along, "y": y + np.arange(VESSELS) % 5 * 20.0, "track": track}


def leaves(reply):
    if isinstance(reply, dict):
        return [leaf for name in sorted(reply) if name != "token" for leaf in leaves(reply[name])]
    return [leaf for its in reply for leaf in leaves(its)] if type(reply) is list else [reply]


def are_alike(one, other):
    one, other = leaves(one), leaves(other)
    return len(one) == len(other) and all(
        abs(a - b) <= 1e-6 if isinstance(a, float) and isinstance(b, float) else a == b
        for a, b in zip(one, other, strict=True)
    )


class Job:
    def __init__(self, fleet, path, seed):
        self.fleet, self.path, self.began_s = fleet, path, time.monotonic()
        self.craft = fleet.running.craft
        self.order = random.Random(seed).sample(range(CRAFT), CRAFT)
        self.discarded, self.emptied = self.order[:2]
        self.sensors_stop, self.readers_stop, self.lane_m = Event(), Event(), BAD_M
        self.receipts, self.tally, self.failures, self.most = [], Counter(), [], 0

    def say(self, text):
        click.echo(f"{time.monotonic() - self.began_s:6.1f} s  {text}")

    def check(self, holds, promise):
        self.tally[promise] += 1
        if not holds:
            self.failures.append(promise)
            self.say(f"FAILED: {promise}")

    def operator(self, *indices, patience_s=60):
        apis = [self.craft[index].api for index in indices]
        return Operator(apis, self.fleet.running.operator_key, patience_s=patience_s)

    def feeder(self, *words, **options):
        command = [*WAKEMAP, "feed", *words, "--fleet", self.fleet.folder, "--json"]
        return subprocess.Popen(command, stdout=subprocess.PIPE, text=True, **options)

    def finish(self, feeder, rows):
        said = json.loads(feeder.communicate()[0])
        self.say(
            f"a feeder has saved {said['saved']:,} rows, and {said['saved_earlier']:,} earlier"
        )
        is_whole = said["saved"] + said["saved_earlier"] == rows
        self.check(is_whole and feeder.returncode == 0, "a feeder saves all")

    def sense(self):
        """A Python sensor with its craft's own key. Returns the rows that it measured."""
        craft = self.craft[self.discarded]
        key = (self.fleet.folder / "bundles" / craft.name / "sensor.key").read_text().strip()
        with Sensor(craft.api, key, patience_s=300) as sensor:
            while not self.sensors_stop.wait(0.5):
                watch = {"seconds": 0.5, "x": WEST_M + LANE_M / 2, "y": self.lane_m, "range_m": 900}
                self.receipts += sensor.submit(lane(self.lane_m), watch=watch)
        self.check(all(its.result().state == "saved" for its in self.receipts), "a sensor saves")
        return VESSELS * len(self.receipts)

    def pipe(self):
        """A tracker's table, piped live to the craft that loses its disk."""
        name, rows = self.craft[self.emptied].name, 0
        state = self.fleet.folder / "live feeder"
        feeder = self.feeder("-", "--craft", name, "--state-dir", state, stdin=subprocess.PIPE)
        print("t,lon,lat,vx,vy,track", file=feeder.stdin)
        while not self.sensors_stop.wait(1):
            scan = lane(PIPED_M)
            places = self.fleet.running.area.to_lonlat(scan["x"], scan["y"])
            for row in zip(scan["t"], *places, scan["vx"], scan["vy"], scan["track"], strict=True):
                print(*row, sep=",", file=feeder.stdin, flush=True)
            rows += VESSELS
        self.finish(feeder, rows)
        return rows

    def roam(self):
        """One client, which takes its token from craft to craft."""
        token, seen = None, 0
        while not self.readers_stop.wait(0.2):
            api, key = random.choice(self.craft).api, self.fleet.running.operator_key
            with Operator([api], key, token=token, patience_s=1) as one, suppress(WakemapError):
                status, token = one.status(), one.token
                self.check(status["measurements"] >= seen, "a client never goes backwards")
                seen = status["measurements"]

    def poll(self):
        """Clients without tokens."""
        seen = Counter()
        while not self.readers_stop.wait(0.1):
            index = random.choice([*range(CRAFT), *[self.discarded] * 4])
            saved = [its.result() for its in self.receipts if its.done()]
            with self.operator(index, patience_s=0.3) as one, suppress(WakemapError):
                status = one.status()
                total = sum(status["version"].values())
                total += sum(its["batches"] for its in status["finished"].values())
                self.check(total == status["batches"] + status["repeats"], "a version adds up")
                if index != self.emptied:
                    self.check(status["measurements"] >= seen[index], "a craft never goes back")
                if index == self.discarded:
                    has_all = all(reflects(status, its.stream, its.n) for its in saved)
                    self.check(has_all, "a read includes its craft's batches")
                seen[index] = status["measurements"]
                self.most = max(self.most, seen[index])

    def at(self, rows, fault):
        """Waits for so many rows, or until a fault has held the file up for ten seconds."""
        until_s = time.monotonic() + 10
        while self.most < rows and time.monotonic() < until_s:
            time.sleep(0.05)
        self.say(f"at {self.most:,} rows: {fault}")

    def restart(self, indices, meanwhile=lambda: None):
        for index in indices:
            self.fleet.kill(index)
        meanwhile()
        for index in indices:
            self.fleet.start(index)
        self.fleet.running.save(self.fleet.folder)

    def feed_through_faults(self, rows):
        feeder = self.feeder(self.path)
        while self.most < rows / 20 and feeder.poll() is None:
            time.sleep(0.05)
        self.at(0, "three craft are killed, the sensor's among them")
        self.restart([self.discarded, *self.order[2:4]])
        self.at(rows * 0.25, "a partition, 8 to 8")
        self.fleet.partition([self.order[::2], self.order[1::2]])
        time.sleep(3)
        self.at(rows * 0.35, "the live feeder's craft loses its disk, and two more are killed")
        data = self.craft[self.emptied].data
        self.restart([self.emptied, *self.order[4:6]], lambda: shutil.rmtree(data))
        self.at(rows * 0.4, "the file's feeder is killed, and run again")
        feeder.kill()
        feeder.communicate()
        feeder = self.feeder(self.path)
        self.at(rows * 0.5, "the sensor is mended, and its craft is discarded")
        self.lane_m = MENDED_M
        name = self.craft[self.discarded].name
        subprocess.run([*WAKEMAP, "discard", self.fleet.folder, name, "--yes"], check=True)
        self.at(rows * 0.6, "the discarded craft is killed, and the partition heals")
        self.restart([self.discarded])
        self.fleet.heal()
        self.finish(feeder, rows)

    def await_agreement(self, rows):
        stopped_s = time.monotonic()

        def state(index):
            with self.operator(index) as one:
                return (status := one.status())["digest"], status["measurements"]

        while len(found := {*map(state, range(CRAFT))}) > 1 and time.monotonic() < stopped_s + 30:
            time.sleep(0.2)
        counts = sorted(count for _, count in found)
        self.say(f"after {time.monotonic() - stopped_s:.1f} s: {counts} rows, for {rows}")
        self.check(len(found) == 1, "all agree within 30 s")
        self.check({*counts} == {rows}, "counts are exact")

    def answers(self, index):
        x, y = (its.ravel().tolist() for its in np.mgrid[500:40_000:1000, 500:40_000:1000])
        with self.operator(index) as one:
            status = one.status()
            self.check(not any(map(status.get, ("off_map", "coarse", "left_out"))), "none is gone")
            return [
                one.read(f"/v1/{path}?period={period}", body)
                for period in ("present", "all")
                for path, body in (("patterns", None), ("velocity", {"x": x, "y": y}))
            ]

    def compare_answers(self, rows):
        first, *others = map(self.answers, range(CRAFT))
        for other in others:
            self.check(are_alike(first, other), "craft give the same answers")
        listed = first[2]
        total = listed["other"] + sum(its["measurements"] for its in listed["patterns"])
        self.say(f"{len(listed['patterns'])} patterns, and {listed['other']:,} rows in `other`")
        self.check(total == rows, "patterns and `other` add up")
        with self.operator(0) as one:
            for y, is_kept in (BAD_M, False), (MENDED_M, True), (PIPED_M, True):
                found = one.read(f"/v1/velocity?x={WEST_M + LANE_M / 2}&y={y + 40}&period=all")
                speeds = [its["vx"] for its in found["candidates"]]
                is_right = bool(speeds) and abs(speeds[0] - SPEED_M_S) < 0.5
                self.check(is_right if is_kept else not speeds, "only the bad lane is gone")

    def run(self):
        dry_run = [*WAKEMAP, "feed", self.path, "--dry-run"]
        rows = subprocess.run(dry_run, capture_output=True, check=True).stdout.count(b"\n") - 1
        with ThreadPoolExecutor(4) as threads:
            try:
                sensors = threads.submit(self.sense), threads.submit(self.pipe)
                readers = threads.submit(self.roam), threads.submit(self.poll)
                self.feed_through_faults(rows)
                time.sleep(10)
                self.sensors_stop.set()
                live = [its.result() for its in sensors]
                self.say(f"{rows:,} rows of the file, and {live} of the live sensors")
                self.await_agreement(rows := rows + sum(live))
            finally:
                self.sensors_stop.set()
                self.readers_stop.set()
        for reader in readers:
            reader.result()
        self.check(self.most <= rows, "no read counts more than was sent")
        subprocess.run([*WAKEMAP, "settle", "--fleet", self.fleet.folder], check=True)
        self.await_agreement(rows)
        self.compare_answers(rows)
        for log in (self.fleet.folder / "logs").iterdir():
            self.check("Traceback" not in log.read_text(), "no craft logs an exception")


@click.command(help=__doc__)
@click.argument("path", type=click.Path(exists=True, path_type=Path))
@click.option("--seed", default=1, help="Draws the craft that the faults strike.")
@click.option("--out", type=Path, help="A new folder, in which the fleet and its logs stay.")
def main(path, seed, out):
    with TemporaryDirectory() as scratch:
        folder = (out or Path(scratch)).resolve() / "fleet"
        os.environ["XDG_STATE_HOME"] = str(folder.parent / "state")
        area = "--centre=-74.033,40.64", "--size-km=40"
        subprocess.run([*WAKEMAP, "init", folder, f"--craft={CRAFT}", *area], check=True)
        with LocalFleet(folder, cuttable=True) as fleet:
            (job := Job(fleet, path, seed)).run()
    click.echo(json.dumps({"checked": job.tally, "failed": Counter(job.failures)}, indent=1))
    sys.exit(bool(job.failures))


if __name__ == "__main__":
    main()
