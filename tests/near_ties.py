"""Trials of choices that can fall either way. Tests hold their rates, and `benchmarks/rates.py`
measures them on fresh seeds."""

from itertools import pairwise

import numpy as np
from passages import HOUR_S, START_T, Fleet, cut, in_order
from scipy.optimize import linear_sum_assignment

from wakemap import model
from wakemap.lab.accuracy import holdout
from wakemap.lab.accuracy.answers import from_map
from wakemap.lab.accuracy.voyages import Voyages
from wakemap.lab.worlds.estuary import Estuary
from wakemap.lab.worlds.voyages import random_arc


def day_by_day(seed):
    """Of an estuary's three days: for each night the share of rows that keep their pattern's id,
    and then the number of patterns and their score."""
    rows = Estuary(seed).reports(3)
    voyages, given = Voyages(rows), []
    for source in holdout.learn_offline(holdout.days(rows), 6):
        answers = source(voyages.xy)
        labels = voyages.labels(answers)
        given.append(np.array([*answers.ids, ""])[labels])
    kept = [(a == b)[a != ""].mean() for a, b in pairwise(given)]
    return kept, len(answers.ids), voyages.score(labels)


def in_another_order(seed):
    """The share of an estuary's rows that stay together if two batches of each craft change places:
    each pattern is paired with at most one of the other map."""
    rows = Estuary(seed).reports(1)
    voyages, labels = Voyages(rows), []
    for swapped in False, True:
        fine = {}
        for craft, batches in enumerate(holdout.share_out(rows, 3)):
            if swapped:
                batches[2:4] = batches[3:1:-1]
            *_, fine[str(craft)] = map(model.Learner().fold, batches)
        source = from_map(model.Fuser().fuse(fine).during("all"))
        labels.append(voyages.labels(source(voyages.xy)) + 1)
    np.add.at(table := np.zeros(np.max(labels, axis=1) + 1), tuple(labels), 1)
    table = table[1:]
    return table[:, 1:][linear_sum_assignment(table[:, 1:], maximize=True)].sum() / table.sum()


def twelve_lanes(seed):
    """The number of patterns, every two hours, as one craft sees the oldest of twelve random lanes
    give way to a new one."""
    rng, fleet, counts = np.random.default_rng(seed), Fleet(), []
    arcs = [random_arc(rng, 12_000, 30) for _ in range(36)]
    for change in range(24):
        rows = in_order(*(arc.voyages(rng, 2 * HOUR_S, 40) for arc in arcs[change : change + 12]))
        rows = rows[rows[:, 0] < 2 * HOUR_S]
        rows[:, 0] += START_T + 2 * HOUR_S * change
        counts.append(len(fleet.fold("craft", *cut(rows)).map().patterns))
    return counts
