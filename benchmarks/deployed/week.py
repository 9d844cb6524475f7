"""A fleet that is set up by the manual takes a week of AIS through kills and a restore.

    python benchmarks/deployed/week.py new_york_2020-12-01_to_07.csv.gz

The commands are read out of the pages in docs/, so a wrong one there fails here. It exits 1 unless,
after each stage, every craft counts exactly the file's rows and gives the same answers.
It needs root, a package index, `curl`, `systemd-analyze`, and /usr/bin/python3 of this version.
"""

import csv
import gzip
import json
import os
import random
import re
import shutil
import subprocess
import sys
import tempfile
import time
from contextlib import ExitStack
from pathlib import Path

import click
from machine import Machine, connect
from pyais import encode_dict

ROOT = Path(__file__).resolve().parents[2]
BOATS = "boat-a", "boat-b", "boat-c", "boat-d", "boat-e"
AGREE_S = 30
GRID = [(x, y) for x in range(500, 40_000, 1000) for y in range(500, 40_000, 1000)]


def manual(heading, page="deployment"):
    """The shell blocks under a heading."""
    section = (ROOT / f"docs/{page}.md").read_text().split(f"## {heading}\n")[1].split("\n##")[0]
    return re.findall(r"```sh\n(.*?)```", section, re.DOTALL)


def usable_rows(file):
    """Counted without wakemap: a row needs a course and a speed, and 102.3 knots means none."""
    with gzip.open(file, "rt") as text:
        rows = csv.DictReader(text)
        return sum(bool(row["COG"] and row["SOG"] and float(row["SOG"]) < 102.3) for row in rows)


def require(holds, otherwise):
    if not holds:
        raise click.ClickException(otherwise)


def wait_until(what, holds, within_s):
    began = time.monotonic()
    while not holds():
        require(time.monotonic() - began < within_s, f"not within {within_s} s: {what}")
        time.sleep(0.2)
    return time.monotonic() - began


def install(folder):
    """Builds wheels from the tracked files, and installs them on the disks `craft` and `desk`."""
    build, everywhere, extras = manual("Install")
    subprocess.run(["git", "checkout-index", "-a", f"--prefix={folder}/"], cwd=ROOT, check=True)
    path = {"PATH": f"{Path(sys.executable).parent}:{os.environ['PATH']}", "PIP_QUIET": "2"}
    subprocess.run(build, shell=True, cwd=folder, env=os.environ | path, check=True)
    with Machine(folder / "craft") as craft:
        shutil.copytree(folder / "wheels", craft.home / "wheels")
        craft.run(everywhere)
        print("A craft installs", craft.run("du -sm /opt/wakemap").split()[0], "MB", flush=True)
    with Machine(folder / "desk", [craft.disk]) as desk:
        shutil.move(craft.home / "wheels", desk.home)
        desk.run(extras)


class Harbour:
    def __init__(self, desk, boats, seed):
        self.desk, self.boats, self.random, self.kills = desk, boats, random.Random(seed), 0

    def set_up(self, file):
        connect(self.desk, self.boats)
        shutil.copy(file, self.desk.home / "ais.csv.gz")
        x, y = zip(*GRID, strict=True)
        (self.desk.home / "grid.json").write_text(json.dumps({"x": x, "y": y}))
        self.desk.run(manual("Make the fleet")[0])
        for k, boat in enumerate(self.boats):
            if k >= 3:
                self.wait_for_reads(self.boats[:k])
                self.desk.run(f"wakemap add harbour --host {boat.name}")
            name = f"craft-{k:03}"
            pack, start = (block.replace("craft-000", name) for block in manual("Start each craft"))
            self.desk.run(pack)
            shutil.move(self.desk.home / f"{name}.tar", boat.home)
            boat.run(start)
        self.wait_for_reads(self.boats)
        self.desk.run("cp harbour/ca.pem harbour/*.key .")

    def back_up(self, boat):
        name = f"craft-{self.boats.index(boat):03}"
        self.desk.run(manual("Backups", "operations")[0].replace("craft-000", name))
        shutil.move(self.desk.home / f"{name}.backup", boat.home / "craft-000.backup")

    def ask(self, boat, path, options=""):
        """A craft's answer, or {} if it gives none."""
        curl = 'curl -sf -m 20 --cacert harbour/ca.pem --oauth2-bearer "$(<harbour/operator.key)"'
        said = self.desk.run(f"{curl} {options} 'https://{boat.name}:7400/v1/{path}' || echo {{}}")
        return json.loads(said)

    def wait_for_reads(self, boats):
        wait_until("all answer", lambda: all(self.ask(boat, "status") for boat in boats), 60)

    def counted(self):
        return self.ask(self.random.choice(self.boats), "status").get("measurements", 0)

    def begin_feed(self):
        command = manual("Use it")[0].splitlines()[1]
        return self.desk.begin(f"echo $$ > feed.pid; exec {command}")

    def kill(self, boats):
        for boat in boats:
            boat.run("systemctl kill wakemap")
        self.kills += len(boats)

    def feed_through_kills(self, rows):
        """Kills craft at each further tenth of the rows: all at first, and then any number."""
        mark, victims, feed = self.counted(), self.boats, self.begin_feed()
        while feed.poll() is None:
            if mark + rows / 10 < (counted := self.counted()) < rows:
                self.kill(victims)
                number = self.random.randint(1, len(self.boats))
                mark, victims = counted, self.random.sample(self.boats, number)
            time.sleep(self.random.uniform(0, 0.2))
        self.desk.finish(feed)
        require(victims is not self.boats, "the feed ended before any kill")

    def answers(self, boat):
        """All that should be alike at every craft."""
        status = self.ask(boat, "status")
        found = {key: status[key] for key in ("digest", "version", "batches", "totals")}
        for period in "present", "all":
            listed = self.ask(boat, f"patterns?period={period}")
            rows = listed["other"] + sum(pattern["measurements"] for pattern in listed["patterns"])
            require(rows == status["measurements"], f"{boat.name}'s patterns sum to {rows}")
            found[f"{period} patterns"] = listed["patterns"]
            points = self.ask(boat, f"velocity?period={period}", "--json @grid.json")
            found |= {f"{period} {key}": points[key] for key in ("points", "densities")}
        return found

    def check(self, stage, rows):
        def agree():
            states = [self.ask(boat, "status") for boat in self.boats]
            exact = all(s and s["measurements"] == rows and not s["holding_back"] for s in states)
            return exact and len({state["digest"] for state in states}) == 1

        try:
            took_s = wait_until(f"{stage}: one digest, and {rows} rows", agree, AGREE_S)
        except click.ClickException:
            print(*(self.ask(boat, "status") for boat in self.boats), sep="\n")
            raise
        first, *others = map(self.answers, self.boats)
        differing = {key for other in others for key in first if other[key] != first[key]}
        shown = {key: [str(found[key])[:200] for found in (first, *others)] for key in differing}
        require(not differing, f"{stage}: craft differ: {shown}")
        require(first["all patterns"] and any(first["all points"]), f"{stage}: the map is empty")
        vessels = sum(pattern["vessels"] for pattern in first["all patterns"])
        print(
            f"  {stage}: {rows} rows, {first['batches']} batches, {len(first['all patterns'])}"
            f" patterns, {vessels:.2f} vessels; alike after {took_s:.0f} s; {self.kills} kills",
            flush=True,
        )

    def take_copies(self, rows):
        """Two copies are made under load, and two after the feed is killed. One craft has none."""
        feed = self.begin_feed()
        wait_until("the first rows count", self.counted, 300)
        for boat in self.boats[:2]:
            self.back_up(boat)
        wait_until("a fifth of the rows count", lambda: self.counted() > rows / 5, 300)
        self.desk.run("kill -KILL $(<feed.pid)")
        feed.communicate()
        for boat in self.boats[2:-1]:
            self.back_up(boat)
        self.wait_for_reads(self.boats)

    def lose_disk(self, boat):
        boat.run("systemctl stop wakemap; rm -r /var/lib/wakemap; systemctl start wakemap")
        self.wait_for_reads([boat])

    def restore(self, rows):
        stop, wipe, unpack, start = manual("Backups", "operations")[1].splitlines()
        for boat in self.boats:
            boat.run(f"{stop}\n{wipe}")
        for boat in self.random.sample(self.boats, len(self.boats)):
            boat.run(start if boat is self.boats[-1] else f"{unpack}\n{start}")
        self.wait_for_reads(self.boats)
        self.desk.run("wakemap keys harbour")
        counted = self.counted()
        require(0 < counted < rows, f"the copies should hold some of the rows, and hold {counted}")
        print(f"  the copies hold {counted} rows", flush=True)

    def go_live(self, vessels):
        """The feeder hears one report of each vessel. It is then stopped, to end its watches."""
        boat, rows = self.boats[0], self.counted() + vessels
        wait_until("the feed listens", lambda: ":10110" in boat.run("ss -lun"), 60)
        for k in range(vessels):
            report = {"type": 1, "mmsi": 367_000_000 + k, "lon": -74.04, "lat": 40.64 + k / 1000}
            (line,) = encode_dict(report | {"speed": 0, "course": 10}, sentence_type="VDM")
            boat.run(f"echo '{line}' > /dev/udp/127.0.0.1/10110")
        wait_until("the reports count", lambda: self.counted() >= rows, 60)
        boat.run("systemctl stop wakemap-feed")

    def use(self):
        status, _, _, patterns = manual("Use it")[0].splitlines()
        exports = [f"wakemap export {name} --fleet harbour" for name in ("map.png", "grid.nc")]
        self.desk.run("\n".join([status, patterns, *exports]))

    def check_logs(self):
        logs = [boat.log(unit) for boat in self.boats for unit in ("wakemap", "wakemap-feed")]
        for log in logs:
            crash = re.search(r"Traceback|ended with (?!(0|-9|-15)$)", log, re.MULTILINE)
            require(not crash, f"a unit crashed: {crash and log[crash.start() :][:2000]}")


def play(harbour, file):
    rows = usable_rows(file)
    harbour.set_up(file)
    harbour.take_copies(rows)
    harbour.feed_through_kills(rows)
    harbour.check("fed through kills", rows)
    harbour.lose_disk(harbour.random.choice(harbour.boats))
    harbour.check("after a lost disk", rows)
    harbour.restore(rows)
    harbour.feed_through_kills(rows)
    harbour.check("restored and fed again", rows)
    harbour.use()
    harbour.go_live(10)
    harbour.check("with a live feed", rows + 10)
    harbour.check_logs()


@click.command(help=__doc__)
@click.argument("file", type=click.Path(exists=True, dir_okay=False, path_type=Path))
@click.option("--runs", default=1, help="How many fleets, each with a fresh seed for its faults.")
@click.option(
    "--keep",
    type=click.Path(file_okay=False, resolve_path=True, path_type=Path),
    help="Keep the machines' disks here. What is already installed there is used again.",
)
def main(file, runs, keep):
    with tempfile.TemporaryDirectory() as scratch:
        folder = keep or Path(scratch)
        images = folder / "installed"
        if not images.exists():
            install(images)
        for seed in random.sample(range(10**6), runs):
            print(f"Seed {seed}", flush=True)
            disks, layers = folder / str(seed), [images / "desk", images / "craft"]
            with ExitStack() as stack:
                desk = stack.enter_context(Machine(disks / "desk", layers))
                boats = [stack.enter_context(Machine(disks / name, layers[1:])) for name in BOATS]
                play(Harbour(desk, boats, seed), file)


if __name__ == "__main__":
    main()
