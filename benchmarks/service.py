"""What happens to a harbour in service, put through real craft as fast as they save.

python benchmarks/service.py                       # every recipe
python benchmarks/service.py ferry discard --seed 7
python benchmarks/service.py steady --days 30
wakemap score tide radar --fleet --craft 12        # those that need a central learner

Each line is a check and its figure. Exits 1 if any fails. The partitions need `ip` and `nft`.
"""

import json
import shutil
import subprocess
import sys
import tempfile
import time
from collections import Counter, defaultdict
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from dataclasses import replace
from itertools import permutations
from pathlib import Path

import click
import numpy as np

from wakemap import Operator, Sensor
from wakemap.area import Area
from wakemap.client import NotSaved
from wakemap.lab.demo import SEED, Demo
from wakemap.lab.launcher import LocalFleet
from wakemap.lab.network import PrivateNetwork
from wakemap.lab.worlds.voyages import HOUR_S, Arc, random_arc

SIZE_M, START_T, DAY_S = 12_000, 1_767_600_000, 24 * HOUR_S
COLUMNS, TIME = ("t", "x", "y", "vx", "vy", "track"), np.eye(6)[0]
LANE = Arc(6000 + 6000j, 0.5, 5000, vessels_an_hour=120)
CROSSING = Arc(6000 + 6000j, 2.2, 5000, speed_m_s=8, vessels_an_hour=120)
BACK = replace(LANE, course=LANE.course + np.pi)
AREA = Area(width_m=SIZE_M, height_m=SIZE_M)
GRID = np.mgrid[-20_000:32_000:500, -20_000:32_000:500]
RECIPES = {}


class Harbour:
    """Craft 0 sees the water west of `border_m`, and craft 1 the rest. Three more only listen."""

    def __init__(self, fleet, network, seed, options):
        self.fleet, self.network, self.options = fleet, network, options
        self.rng, self.now, self.under_way = np.random.default_rng(seed), START_T, np.zeros((0, 6))
        self.names, self.exits = [craft.name for craft in fleet.running.craft], ExitStack()
        self.sensors = [self.open(Sensor, name) for name in self.names[:2]]
        self.readers = [self.open(Operator, name, patience_s=40) for name in self.names]
        self.reader, self.tokens, self.rows, self.failed = self.readers[-1], {}, 0, 0
        self.border_m, self.moored, self.every_s = 6000, (0, 1), 30

    def open(self, kind, name, **options):
        return self.exits.enter_context(kind.of_fleet(self.fleet.folder, name, **options))

    def sail(self, arcs, hours, step_s=120, spoil=lambda rows: rows):
        """A batch every `step_s`. `spoil` is what the western sensor makes of its rows."""
        for arc in arcs:
            rows = arc.voyages(self.rng, hours * HOUR_S, self.every_s) + self.now * TIME
            self.under_way = np.concatenate([self.under_way, rows])
        for _ in range(round(hours * HOUR_S / step_s)):
            self.now += step_s
            due = self.under_way[:, 0] < self.now
            rows, self.under_way = self.under_way[due], self.under_way[~due]
            for side in (0, 1):
                boats = [[self.now - 1, 4000 + 7000 * side, 9000, 0, 0, 1]] * (side in self.moored)
                if len(own := np.vstack([rows[(rows[:, 1] > self.border_m) == side], *boats])):
                    self.send(side, own if side else spoil(own))
        return self

    def send(self, side, rows, sensor=None):
        columns = dict(zip(COLUMNS, rows[rows[:, 0].argsort()].T, strict=True))
        sensor = sensor or self.sensors[side]
        saved = sensor.send(columns | {"track": columns["track"].astype(np.int64)})
        self.tokens[side], self.rows = saved.token, self.rows + len(rows)

    def read(self, reader=None):
        (reader or self.reader).include(*self.tokens.values())
        return reader or self.reader

    def patterns(self, period="present", reader=None):
        return self.read(reader).patterns(period)["patterns"]

    def states(self):
        return {pattern["id"]: pattern["state"] for pattern in self.patterns("all")}

    def ask(self, arc, along_m=0.0, period="present"):
        """The id, weight, speed and its deviation of the candidate that sails this lane's way."""
        place, ahead = arc.at(np.array([along_m]))
        found = self.read().velocity(period, x=place.real, y=place.imag)
        velocity = (found.vx + 1j * found.vy) / ahead
        for k in np.flatnonzero(np.abs(np.angle(velocity)) < 0.2)[:1]:
            way = np.r_[ahead.real, ahead.imag]
            deviation = np.sqrt(way @ found.mean_cov[k] @ way)
            return found.pattern[k], float(found.weight[k]), velocity[k].real, deviation
        return None, 0.0, np.nan, np.nan

    def answered(self, period="present"):
        """How many points of a grid have any candidate."""
        return len(np.unique(self.read().velocity(period, x=GRID[0], y=GRID[1]).point))

    def command(self, *words):
        words = [sys.executable, "-m", "wakemap", *map(str, words)]
        return subprocess.run(words, capture_output=True, text=True, check=True).stdout

    def cut(self, *side):
        hosts = dict(enumerate(craft.peer.partition(":")[0] for craft in self.fleet.running.craft))
        pairs = [(a, b) for a, b in permutations(hosts, 2) if (a in side) != (b in side)]
        self.network.cut((hosts[a], hosts[b]) for a, b in pairs)

    def check(self, holds, what):
        self.failed += not holds
        click.echo(f"  {'ok  ' if holds else 'MISS'} {what}")

    def agree(self):
        """Every craft gives the same replies, for both periods, within 30 s of the last row."""
        began_s, (x, y) = time.monotonic(), GRID[:, 42:62, 42:62].reshape(2, -1).tolist()

        def replies(reader):
            read = self.read(reader).read
            paths = [(f"/v1/patterns?period={period}",) for period in ("present", "all")]
            paths += [(f"/v1/velocity?period={p}", {"x": x, "y": y}) for p in ("present", "all")]
            kept = "digest", "patterns", "other", "points", "densities"
            return json.dumps([list(map(read(*path).get, kept)) for path in paths])

        while len(set(map(replies, self.readers))) > 1 and time.monotonic() < began_s + 30:
            time.sleep(0.5)
        took_s, counted = time.monotonic() - began_s, self.reader.status()["measurements"]
        same = took_s < 30 and counted == self.rows
        self.check(same, f"replicas agree after {took_s:.0f} s, on {counted} of {self.rows} rows")


def recipe(function):
    RECIPES[function.__name__.replace("_", "-")] = function
    return function


@recipe
def slower(sea):
    sea.sail([LANE], 72, 600).sail([replace(LANE, speed_m_s=5.1)], 2)
    for along_m in (-1500, 0, 1500):
        _, _, speed, deviation = sea.ask(LANE, along_m)
        near = abs(speed - 5.1) < min(0.03 * 5.1, 2.45 * deviation)
        sea.check(near, f"{speed:.2f} ± {deviation:.2f} m/s, two hours after 6 became 5.1")
    place, folder = "{},{}".format(*AREA.to_lonlat(6000, 6000)), sea.fleet.folder
    for period, true in (("present", 5.1), ("all", 5.97)):
        options = "--fleet", folder, "--period", period
        first = json.loads(sea.command("velocity", place, "--json", *options))["points"][0][0]
        listed = json.loads(sea.command("patterns", "--json", *options))["patterns"][0]
        sea.command("export", folder / f"{period}.geojson", *options)
        exported = json.loads((folder / f"{period}.geojson").read_text())["features"][0]
        speeds = [sea.ask(LANE, period=period)[2], np.hypot(first["vx"], first["vy"])]
        speeds += [listed["speed"], exported["properties"]["speed_m_s"]]
        said = f"{period}: client, velocity, patterns and export give {np.round(speeds, 2)}"
        sea.check(np.allclose(speeds, true, rtol=0.03), said)


@recipe
def closing(sea):
    name = sea.sail([LANE], 24, 600).ask(LANE)[0]
    states = sea.sail([], 2).states()
    sea.check(states == {name: "dormant"} and not sea.answered(), f"closed: {states}")
    states = sea.sail([LANE], 24, 600).states()
    sea.check(states == {name: "active"}, f"reopened: {states}")
    weight = sea.sail([BACK], 2).ask(LANE)[1]
    sea.check(weight < 0.05, f"reversed, with such a pause in its history: {weight:.3f}")


@recipe
def reversing(sea):
    name = sea.sail([LANE], 24, 600).ask(LANE)[0]
    states, weight = sea.sail([BACK], 2).states(), sea.ask(LANE)[1]
    sea.check(states[name] == "dormant" and weight < 0.05, f"reversed: {weight:.3f}, {states}")
    again, weight, _, _ = sea.sail([BACK], 10, 600).sail([LANE], 2).ask(LANE)
    sea.check(again == name and weight > 0.95, f"and back: {again} {weight:.3f}, {sea.states()}")


@recipe
def lone_watcher(sea):
    """The lane closes, so its only craft sends nothing more."""
    sea.border_m, sea.moored = 10_000, (1,)
    name = sea.sail([LANE], 12, 600).ask(LANE)[0]
    sea.sail([], 2).agree()
    sea.check(sea.states() == {name: "dormant"}, f"closed: {sea.states()}")
    sea.check(sea.sail([LANE], 1).states() == {name: "active"}, f"reopened: {sea.states()}")
    sea.under_way = sea.under_way[:0]
    states = sea.sail([], 8, 600).states()
    sea.check(states == {name: "active"}, f"its sensor failed instead: {states}")


@recipe
def ferry(sea):
    boats, name = replace(CROSSING, vessels_an_hour=12), None
    for run in range(1, 7):
        sea.sail([LANE, boats], 1, 300)
        name = name or sea.ask(boats)[0]
        seen = [sea.sail([LANE], hours, 600).ask(boats)[:2] for hours in (2, 4, 5)]
        weights = np.round([weight for _, weight in seen], 3)
        kept = all(its and its == name for its, _ in seen)
        sea.check(kept, f"offered in pause {run}: {weights}")


@recipe
def new_lane(sea):
    sea.every_s, thin = 60, replace(LANE, vessels_an_hour=30)
    sea.sail([thin], 60 * 24, 1800).sail([thin, replace(CROSSING, vessels_an_hour=30)], 1)
    weight, true = sea.ask(CROSSING)[1], 6 / 14  # The faster vessels are there for less time.
    sea.check(weight > true / 2, f"weighs {weight:.2f} of a true {true:.2f} after an hour")
    sea.check(len(sea.states()) == 2, f"listed: {sea.states()}")


@recipe
def clocks(sea):
    states = sea.sail([LANE, CROSSING], 6, 300).states()
    try:
        sea.send(0, np.array([[sea.now * 1000, 5000, 5000, 1, 1, 2]], float))
        sea.check(False, "milliseconds were saved")
    except NotSaved as error:
        sea.check(error.states[0] == "invalid" and "millisec" in str(error), error)
    for name, off in (("0", lambda t: -t), ("next year", lambda t: 365 * DAY_S + 0 * t)):
        sea.sail([LANE, CROSSING], 1 / 60, 60, lambda r, off=off: r + off(r[:, :1]) * TIME)
        kept, ago_s = sea.states() == states, sea.now - sea.patterns()[0]["last_seen"]
        sea.check(kept and 0 <= ago_s < 180, f"t of {name}: last seen {ago_s:.0f} s ago")
        sea.sail([LANE, CROSSING], 0.1, 60)


@recipe
def wrong_clock(sea):
    """Live feeds at all craft but one. The first has its own lane, across the others' water."""
    sensors = [sea.open(Sensor, name) for name in sea.names[:-1]]
    lanes = [
        LANE,
        *(
            replace(CROSSING, middle=3500 + 6000j + 5000 * k / len(sensors))
            for k in range(1, len(sensors))
        ),
    ]
    lanes = [replace(lane, speed_m_s=6 + k % 3 * 3) for k, lane in enumerate(lanes)]
    every = [lane.voyages(sea.rng, 6 * HOUR_S, 30) for lane in lanes]
    for hour, off_s in enumerate((0, -2 * HOUR_S, 12 * HOUR_S, -3 * DAY_S, 365 * DAY_S, 0)):
        for step in range(30 * hour, 30 * hour + 30):
            for side, (sensor, rows) in enumerate(zip(sensors, every, strict=True)):
                due = rows[rows[:, 0] // 120 == step] + (START_T + off_s * (side == 0)) * TIME
                if len(due):
                    sea.send(side, due, sensor)
        states = Counter(sea.states().values())
        vessels = sum(pattern["vessels"] for pattern in sea.patterns())
        true = sum(np.count_nonzero(rows[:, 0] // 120 == step) for rows in every) / 4
        right = (
            set(states) == {"active"} and sea.ask(LANE, -2000)[0] and abs(vessels / true - 1) < 0.2
        )
        sea.check(right, f"{off_s} s off: {dict(states)}; {vessels:.0f} vessels for {true:.0f}")


def bad_sensor(sea, spoil):
    busy = replace(LANE, vessels_an_hour=600)
    names, water = set(sea.sail([busy], 2, 300).states()), sea.answered()
    sea.sail([busy], 1 / 6, 30, spoil)
    false = [p for p in sea.patterns() if p["id"] not in names]
    blamed = all(p["craft"] == sea.names[:1] for p in false)
    sea.check(blamed, f"{len(false)} false patterns name their craft; {sea.answered()} points")
    listed, times = {p["id"] for p in sea.sail([busy], 2, 300).patterns()}, sea.answered() / water
    sea.check(listed == names and times <= 1, f"{len(listed)} listed, {times:.2f} of the water")
    for along_m in (-1500, 1500):
        _, weight, speed, _ = sea.ask(busy, along_m)
        sea.check(weight > 0.99 and abs(speed - 6) < 0.06, f"{weight:.3f} at {speed:.2f} m/s")


@recipe
def compass(sea):
    bad_sensor(sea, turned)


@recipe
def knots(sea):
    bad_sensor(sea, lambda rows: rows * (1, 1, 1, 1.944, 1.944, 1))


@recipe
def scatter(sea):
    bad_sensor(sea, lambda rows: rows + sea.rng.normal(0, (0, 6000, 6000, 0, 0, 0), rows.shape))


def turned(rows):
    return rows[:, [0, 1, 2, 4, 3, 5]] * (1, 1, 1, 1, -1, 1)


@recipe
def discard(sea):
    for dead in (False, True):
        sea.sail([LANE], 2, 300).sail([LANE], 0.5, 60, turned)
        before = len(sea.patterns("all"))
        if dead:
            sea.fleet.kill(0)
        sea.command("discard", sea.fleet.folder, sea.names[0], *["--late"] * dead)
        left = [sea.patterns("all", reader) for reader in sea.readers[dead:]]
        seen = sum(sea.names[0] in p["craft"] for listed in left for p in listed)
        west = sea.ask(LANE, -2300, "all")[0]
        said = f"{'dead' if dead else 'live'} craft: {before} patterns, then {list(map(len, left))}"
        sea.check(not seen and west is None, said)
        if dead:
            sea.fleet.start(0)
            sea.fleet.wait_ready([0])
        name, weight, speed, _ = sea.sail([LANE], 1).ask(LANE, -1500, "all")
        afresh = list(sea.states()) == [name] and weight > 0.99
        sea.check(afresh, f"afresh: {weight:.3f} at {speed:.2f} m/s, {sea.states()}")


@recipe
def new_stream(sea):
    """One craft loses its disk, and the other restarts in a partition."""
    name = sea.sail([LANE], 22, 600).ask(LANE)[0]
    time.sleep(10)
    sea.fleet.kill(1)
    shutil.rmtree(sea.fleet.running.craft[1].data)
    sea.fleet.start(1)
    sea.fleet.wait_ready([1])
    sea.cut(0, 1, 2)
    sea.fleet.kill(0)
    sea.fleet.start(0)
    sea.sensors = [sea.open(Sensor, name) for name in sea.names[:2]]
    sea.sail([replace(LANE, speed_m_s=5.1)], 2).cut()
    sea.agree()
    click.echo(f"       streams: {list(sea.reader.status()['version'])}")
    for period, true, slack in (("present", 5.1, 0.03), ("all", 5.92, 0.01)):
        found = [sea.ask(LANE, along_m, period) for along_m in (-1500, 1500)]
        speeds = np.round([its[2] for its in found], 2)
        right = np.allclose(speeds, true, rtol=slack) and {its[0] for its in found} == {name}
        sea.check(right, f"{period}: {speeds} m/s for {true}")


@recipe
def clock_reset(sea):
    """A craft restarts in a partition, so in a new stream, and its clock is three days behind."""
    sea.sail([LANE], 3, 300)
    time.sleep(10)
    sea.cut(0, 1, 2)
    sea.fleet.kill(0)
    sea.fleet.start(0)
    sea.sensors[0], sea.reader = sea.open(Sensor, sea.names[0]), sea.readers[1]
    for healed in (False, True):
        sea.sail([LANE], 1, 120, lambda rows: rows - 3 * DAY_S * TIME)
        vessels = sum(pattern["vessels"] for pattern in sea.patterns())
        true = np.count_nonzero(sea.under_way[:, 0] < sea.now + sea.every_s)
        sea.check(abs(vessels / true - 1) < 0.3, f"{vessels:.0f} vessels for {true}; {healed=}")
        sea.cut()


@recipe
def steady(sea):
    sea.border_m, sea.moored, sea.every_s = 2 * SIZE_M, (), 90
    days = [
        tuple(sea.sail([Arc(6000 + 6000j, 0.4)], 24, 1800).states())
        for _ in range(sea.options["days"])
    ]
    same = sum(ids == days[0] and len(ids) == 1 for ids in days)
    sea.check(same == len(days), f"one pattern, with one id, on {same} of {len(days)} days")


@recipe
def turnover(sea):
    sea.border_m, sea.moored, sea.every_s = 2 * SIZE_M, (), 40
    arcs, found, listed = [random_arc(sea.rng, SIZE_M, 30) for _ in range(12)], 0, Counter()
    for _ in range(changes := sea.options["changes"]):
        arcs = [*arcs[1:], random_arc(sea.rng, SIZE_M, 30)]
        listed[len(sea.sail(arcs, 2, 400).patterns())] += 1
        place, ahead = arcs[-1].at(np.linspace(-0.4, 0.4, 9) * arcs[-1].length_m)
        its, votes = sea.read().velocity(x=place.real, y=place.imag), defaultdict(set)
        near = np.abs((its.vx + 1j * its.vy) / arcs[-1].speed_m_s - ahead[its.point]) < 0.1
        for point, name in zip(its.point[near], its.pattern[near], strict=True):
            votes[name].add(point)
        found += any(name and len(points) > 4 for name, points in votes.items())
    sea.check(found == changes, f"{found} of {changes} new lanes found")
    sea.check(set(listed) <= {12, 13}, f"listed, and how often: {dict(sorted(listed.items()))}")


def demo(folder, seed):
    """Watches the ids on both sides. Returns whether the map would announce a false event.

    The lanes are there from the start, but for one at 30 s, whose halves may merge after 50 s.
    """
    with Demo(folder, 12, SEED + seed, lambda _: None) as story, ExitStack() as exits:
        readers = [exits.enter_context(Operator(*at.split("/#key="))) for at in story.maps]
        played = exits.enter_context(ThreadPoolExecutor(1)).submit(story.play)
        began_s, lives = time.monotonic(), defaultdict(list)
        while not played.done():
            for side, reader in enumerate(readers):
                for pattern in reader.patterns()["patterns"]:
                    lives[side, pattern["id"]].append(round(time.monotonic() - began_s))
            time.sleep(0.5)
        score = played.result().score
    spans = Counter((times[0], times[-1]) for times in lives.values())
    first_s = min(spans)[0]
    # The map does not announce that pieces found each other within five seconds.
    false = [(a, b) for a, b in spans if 5 < a - first_s < 28 or a + 5 < b < first_s + 48]
    said = f"{score.listed} of {score.true_patterns}; ids by first and last second: {dict(spans)}"
    click.echo(f"  {'ok  ' if score.exact and not false else 'MISS'} {said}")
    return bool(false) or not score.exact


def run(name, folder, network, seed, options):
    """Returns how many checks failed."""
    if name == "demo":
        return demo(folder, seed)
    with LocalFleet(folder / "fleet", options["craft"], AREA) as fleet:
        sea = Harbour(fleet, network, seed, options)
        with sea.exits:
            RECIPES[name](sea)
            sea.agree()
    return sea.failed


@click.command(help=__doc__)
@click.argument("recipes", nargs=-1, type=click.Choice([*RECIPES, "demo"]))
@click.option("--seed", "seeds", multiple=True, default=[0])
@click.option("--craft", default=5, help="`new-stream` needs 5, and `wrong-clock` any.")
@click.option("--days", default=3, help="Of `steady`.")
@click.option("--changes", default=24, help="Of `turnover`.")
def main(recipes, seeds, **options):
    network, failed = PrivateNetwork.enter(), 0
    for name in recipes or [*RECIPES, "demo"]:
        for seed in seeds:
            click.echo(f"{name}, seed {seed}")
            with tempfile.TemporaryDirectory() as temp:
                failed += run(name, Path(temp), network, seed, options)
    sys.exit(failed > 0)


if __name__ == "__main__":
    main()
