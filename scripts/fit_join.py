"""Fits the constants of model/settings/join.py, on bodies that are recorded once.

    python scripts/fit_join.py record DIR lanes:1:30 fields12:2:300 estuary:1:30 fork:0:5 ...
    python scripts/fit_join.py show DIR '' SHIFT=0
    python scripts/fit_join.py fit DIR AHEAD_M CLOSE ... --seconds 600

A recording is KIND:SEED:CRAFT. The kind is one of `wakemap score`, a scene of tests/scenes.py or
one of its stories, `demo`, or the file of the New York week. A world is recorded young, or from
seed 50 to 99 of each hundred, old. The file is fed at once, or with an odd seed by days. Rows are
given to their likeliest component when they are recorded, so that scoring a map needs no posterior.
"""

import math
import multiprocessing
import pickle
import sys
import time
from collections import defaultdict
from itertools import pairwise
from pathlib import Path

import click
import numpy as np
from scipy.optimize import linear_sum_assignment
from scipy.spatial import KDTree
from scipy.special import xlogy
from sklearn.metrics import adjusted_rand_score

from wakemap import model
from wakemap.area import Area
from wakemap.lab.accuracy import holdout
from wakemap.lab.accuracy.scoring import MATCH, Exam
from wakemap.lab.accuracy.shares import share_out
from wakemap.lab.accuracy.voyages import Voyages
from wakemap.lab.demo import demo_world
from wakemap.lab.worlds import KINDS, make_world
from wakemap.model.fuse import grouping, pieces
from wakemap.model.fuse.census import Decoder
from wakemap.model.publish import body as bodies
from wakemap.model.settings import join as settings

sys.path += [str(Path(__file__).parents[1] / name) for name in ("tests", "benchmarks")]
import routes
import scenes
from scenes import START_T

DEFAULTS = {name: value for name, value in vars(settings).items() if name.isupper()}
MAPS = []
"""(name, sort, census, truth). Workers inherit them."""
forked = multiprocessing.get_context("fork")
main = click.Group(help=__doc__)
folder_argument = click.argument("folder", type=Path)
processes_option = click.option("--processes", default=4)


class Fleet(scenes.Fleet):
    """Its `bodies` are the coarse ones, which readers see."""

    def fold(self, stream, batch):
        if stream not in self.learners:
            self.learners[stream] = model.Learner()
        fine = self.learners[stream].fold(batch)
        self.bodies[stream] = model.publish(self.bodies.get(stream, b""), fine)


def components_of(replica, rows):
    """The likeliest component of each of (n, 4) rows, by the cells near it."""
    census = Decoder().census(replica)
    read = [bodies.read(replica[key]) for key in census.keys]
    cells = bodies.Cells.of(np.concatenate([summary.rows for summary in read]))
    owners = [s.components["id"].searchsorted(s.cells.component) for s in read]
    owners = np.concatenate([own + at for own, at in zip(owners, census.starts, strict=False)])
    place = (0.15 * cells.size_m) ** 2 + (300 / (1 + cells.passes)) ** 2
    pace = 0.05 + 0.005 * (cells.mean[:, 2:] ** 2).sum(axis=1)
    cov = cells.cov + np.c_[place, place, pace, pace][:, None] * np.eye(4)
    scale, nearest = np.array([400, 400, 1, 1]), range(1, min(40, len(cells)) + 1)
    near = KDTree(cells.mean / scale).query(rows / scale, nearest)[1]
    height, precision = np.log(cells.seconds) - np.linalg.slogdet(cov)[1] / 2, np.linalg.inv(cov)
    fits = []
    for cell in near.T:
        error = rows - cells.mean[cell]
        misfit = np.einsum("ni,nij,nj->n", error, precision[cell], error)
        fits.append(height[cell] - 6 * np.log1p(misfit / 8))
    return census, owners[near[np.arange(len(rows)), np.argmax(fits, axis=0)]]


def with_truth(replica, rows, patterns):
    census, owners = components_of(replica, rows)
    patterns = np.unique(patterns, return_inverse=True)[1]
    truth = np.zeros((patterns.max() + 1, len(census.records)), np.float32)
    np.add.at(truth, (patterns, owners), 1)
    return dict(replica), truth


def world_maps(kind, seed, craft):
    size_m, fleet = 40_000 * math.sqrt(craft / 300), Fleet()
    if kind == "demo":
        world, times_s = demo_world(craft, seed), {60: "sparse"}
    else:
        world = make_world(kind, seed, Area(width_m=size_m, height_m=size_m), craft)
        times_s = {30: "young", 150 if craft > 100 else 300: "world"}
    if seed % 100 >= 50:
        times_s = {600: "old", 2400: "old"}
    for now_s, scans in enumerate(world.traffic(range(craft), START_T), 1):
        for sector, batch, _ in scans:
            fleet.fold(f"craft-{sector:04}", batch)
        if now_s in times_s:
            exam = Exam(world, now_s, world.fresh(now_s, 1500))
            clear = exam.passes.of(np.flatnonzero(exam.decidable))
            rows = np.hstack([clear.xy, clear.velocity])
            yield now_s, times_s[now_s], *with_truth(fleet.bodies, rows, clear.pattern)
        if now_s == max(times_s):
            return


def scene_maps(kind, seed, across):
    fleet, flows = Fleet(across, seed=seed, tracks=seed % 3 != 2), scenes.SCENES[kind]
    for start, stop in (0, 10), (10, 60):
        fleet.watch(flows, range(start, stop))
        rows = [flow(np.random.default_rng([seed, k]), stop) for k, flow in enumerate(flows)]
        rows = [z[z[:, 0] > 12_000 * ("fork" in kind)] for z in rows]  # Not a fork's trunk.
        patterns = np.arange(len(rows)).repeat([len(z) for z in rows])
        yield stop, "scene", *with_truth(fleet.bodies, np.vstack(rows), patterns)


def story_maps(kind, seed, across):
    fleet = Fleet(across, seed=seed)
    for hours, rows, patterns in scenes.STORIES[kind](fleet, np.random.default_rng(seed)):
        yield hours, kind, *with_truth(fleet.bodies, rows, patterns)


def harbour_maps(kind, seed, craft):
    (rows, area), fleet = holdout.load(Path(kind), 40_000), Fleet()
    for part in holdout.days(rows) if seed % 2 else [rows]:
        for index, share in enumerate(share_out(part, craft)):
            for batch in share:
                fleet.fold(f"craft-{index:04}", batch)
    voyages, settled = Voyages(rows), {key: it.absorb(b"") for key, it in fleet.learners.items()}
    owners = components_of(settled, np.hstack([voyages.xy, voyages.velocity]))[1]
    columns = owners, routes.waterways(voyages, area), voyages.voyage, voyages.track_m
    yield 0, "harbour", settled, tuple(column[::5] for column in columns)


def record_one(folder, spec):
    kind, seed, craft = spec.split(":")
    name = f"{Path(kind).name}-{seed}-{craft}"
    worlds = [*KINDS, "demo"]
    kinds = (worlds, world_maps), (scenes.SCENES, scene_maps), (scenes.STORIES, story_maps)
    maps = next((maps for names, maps in kinds if kind in names), harbour_maps)
    found = [(f"{name}@{t}", *rest) for t, *rest in maps(kind, int(seed), int(craft))]
    (folder / f"{name}.pickle").write_bytes(pickle.dumps(found))


def labels_of(census, changes):
    """Each component's pattern, or -1."""
    vars(settings).update(DEFAULTS | changes)
    found = pieces.of(census)
    groups, listed = grouping.Grouper().listed(census, found)
    labels = np.full(len(census.records), -1)
    labels[found.at[listed]] = np.unique(groups[listed], return_inverse=True)[1]
    return labels


def log_likelihood(table):
    """log p(pattern | flow) + log p(flow | pattern) for a row of a random true flow.

    `table` is (flows, 1 + patterns), with the unlisted first. Such a row costs 2.5 nats.
    """
    table = table / table.sum(axis=1, keepdims=True)
    listed = table[:, 1:]
    both = xlogy(listed, listed * listed / np.maximum(listed.sum(axis=0), 1e-9))
    return (both.sum() - 2.5 * table[:, 0].sum()) / len(table)


def judge(indices, changes):
    """By sort: each map's log posterior, and whether it is exact, or its ways that are their own.

    A harbour's has the likelihood of voyages too, and its agreement with the other loads.
    """
    by_sort, loads = defaultdict(list), []
    for _, sort, census, truth in (MAPS[index] for index in indices):
        labels = labels_of(census, changes)
        count = labels.max() + 1
        if sort == "harbour":
            owners, ways, voyage, track_m = truth
            loads.append(rows := labels[owners])
            table, stay = routes.shares(ways, rows, track_m), voyage * (count + 1) + rows + 1
            same = np.bincount(stay, track_m + 1)[stay] / np.bincount(voyage, track_m + 1)[voyage]
            fit = log_likelihood(table) + 0.4 * np.average(np.log(same), weights=track_m)
            own = 1 - len(routes.not_their_own(table)) / routes.WAYS
            by_sort[sort].append((fit - 0.004 * max(count - 37, 0), own))
        else:
            table = np.array([np.bincount(labels + 1, row, count + 1) for row in truth])
            shared = (table / np.maximum(table.sum(axis=1)[:, None], table.sum(axis=0)))[:, 1:]
            overlap = shared[linear_sum_assignment(shared, maximize=True)]
            exact = count == len(truth) == (overlap >= MATCH).sum()
            prior = -0.25 * (not exact) - 0.04 * min(abs(count - len(truth)), 4)
            by_sort[sort].append((max(log_likelihood(table), -1.5) + prior, exact))
    for first, second in pairwise(loads):
        by_sort["agreement"].append((1.5 * (index := adjusted_rand_score(first, second)), index))
    return by_sort


def merit(indices, changes):
    by_sort = judge(indices, changes)
    real = [np.mean(by_sort.pop(sort, [[0]]), axis=0)[0] for sort in ("harbour", "agreement")]
    sizes = [len(maps) ** 0.5 for maps in by_sort.values()]  # So that a rare sort still counts.
    fits = [np.mean(maps, axis=0)[0] for maps in by_sort.values()]
    return 8 * np.average(fits or [0], weights=sizes or None) + sum(real)


def summary(changes):
    return " | ".join(
        f"{sort} ({len(maps)}) {np.mean(maps, 0)[0]:.3f} {np.mean(maps, 0)[1]:.2f}"
        for sort, maps in sorted(judge(range(len(MAPS)), changes).items())
    )


def load(folder):
    for path in sorted(folder.glob("*.pickle")):
        for name, sort, replica, truth in pickle.loads(path.read_bytes()):
            MAPS.append((name, sort, Decoder().census(replica), truth))


@main.command()
@folder_argument
@click.argument("specs", nargs=-1)
@processes_option
def record(folder, specs, processes):
    folder.mkdir(exist_ok=True)
    with forked.Pool(processes) as pool:
        pool.starmap(record_one, [(folder, spec) for spec in specs], 1)


@main.command()
@folder_argument
@click.argument("variants", nargs=-1)
@processes_option
def show(folder, variants, processes):
    """One line for each variant: NAME=VALUE,NAME=VALUE..."""
    load(folder)
    pairs = [[pair.split("=") for pair in variant.split(",") if pair] for variant in variants]
    changes = [{name: float(value) for name, value in each} for each in pairs]
    with forked.Pool(processes) as pool:
        for variant, line in zip(variants, pool.imap(summary, changes), strict=True):
            print(f"{variant:24}", line)


@main.command()
@folder_argument
@click.argument("names", nargs=-1, type=click.Choice(list(DEFAULTS)))
@click.option("--seconds", default=300)
@click.option("--step", default=0.25)
@processes_option
def fit(folder, names, seconds, step, processes):
    """An evolution strategy on the logarithms, with each generation on a new draw of the maps."""
    load(folder)
    rng, end_s = np.random.default_rng(0), time.monotonic() + seconds
    path, steps = [np.log([DEFAULTS[name] for name in names])], np.full(len(names), step)
    chances = [
        0.4 if sort == "harbour" else 1 / (2 + len(p.records) / 300) for _, sort, p, _ in MAPS
    ]
    ranks = np.maximum(np.log(10.5 / np.arange(1, 21)), 0)
    ranks /= ranks.sum()
    with forked.Pool(processes) as pool:
        while time.monotonic() < end_s:
            some = np.flatnonzero(rng.random(len(MAPS)) < chances)
            z = rng.normal(size=(len(ranks) // 2, len(names)))
            z = np.vstack([z, -z])
            trials = [dict(zip(names, row, strict=True)) for row in np.exp(path[-1] + steps * z)]
            merits = pool.starmap(merit, [(some, trial) for trial in trials], 1)
            z = z[np.argsort(merits)[::-1]]
            path.append(path[-1] + 0.8 * steps * (ranks @ z))
            steps *= np.exp(0.06 * (ranks @ z**2 - 1))
        values = (float(f"{value:.2g}") for value in np.exp(np.mean(path[-5:], axis=0)))
        best = dict(zip(names, values, strict=True))
        print(len(path), "generations:", ",".join(f"{k}={v:g}" for k, v in best.items()))
        print(summary(best))


if __name__ == "__main__":
    main()
