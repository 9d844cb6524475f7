"""Drives a learner through random lives, and checks every body that it makes.

    python tests/learner_fuzz.py FIRST_SEED SEEDS BATCHES

A life has busy lanes over any area, false returns, bad clocks and the limits of valid rows. Between
its batches come discards, restarts, lost disks, and other streams that are finished and absorbed.
"""

import sys
import warnings
from dataclasses import replace
from unittest.mock import patch

import numpy as np
from msgspec import structs

from wakemap import model
from wakemap.batch import Batch, Disc, Watch
from wakemap.model.learn import paths
from wakemap.model.publish import body as bodies
from wakemap.model.publish import rounding, tree
from wakemap.model.publish.statistics import Statistics

ROUNDING = 0.011


def traffic(rng):
    """Endless batches of one kind of water and sensor."""
    side = rng.choice([2e3, 12e3, 40e3, 40e3, 200e3])
    lanes, count = rng.choice([1, 5, 100, 400]), rng.choice([1, 30, 200, 200])
    speed, every_s = rng.choice([1, 10, 10, 70]), rng.choice([0.1, 1, 30, 30, 200])
    noise, false, numbers = (
        rng.choice([0, 0.1, 2]),
        rng.choice([0, 0, 0.3]),
        rng.choice([0, 99, 2**40]),
    )
    ways = rng.uniform(0, side, (lanes, 2)) @ [1, 1j], np.exp(2j * np.pi * rng.random(lanes))
    along, t = rng.uniform(-0.4, 0.4, count) * side, 1_767_600_000.0
    way, aside, pace, track = np.zeros(count, int), *np.zeros((2, count)), np.zeros(count, np.int64)
    gone = np.ones(count, bool)
    while True:
        new = np.count_nonzero(gone)
        way[gone], aside[gone] = rng.integers(lanes, size=new), rng.normal(0, 80, new)
        pace[gone], track[gone] = (
            speed * rng.uniform(0.8, 1, new),
            rng.integers(numbers + 1, size=new),
        )
        place = ways[0][way] + ways[1][way] * (along + 1j * aside)
        velocity = ways[1][way] * pace + rng.normal(0, noise, (count, 2)) @ [1, 1j]
        z = np.array([place.real, place.imag, velocity.real, velocity.imag])
        wild = rng.random(count) < false
        z[:, wild] = rng.uniform((0, 0, -15, -15), (side, side, 15, 15), (wild.sum(), 4)).T
        times = t + rng.uniform(0, every_s, count) * rng.integers(2)
        if rng.random() < 0.01:
            z[:, 0] = rng.choice([-1e5, 3e5], 2).tolist() + rng.choice([-70, 0, 70], 2).tolist()
            times[rng.integers(count) :] = rng.choice([0, t - 7200, t + 3e7, 4.1e9])
        yield Batch(
            times, *z[:2].clip(-1e5, 3e5), *z[2:].clip(-70, 70), track.copy() if numbers else None
        )
        t += every_s + (rng.random() < 0.003) * rng.choice([900, 1e5, 1e6])
        along += pace * every_s
        along[gone := along > 0.4 * side] = -0.4 * side


def sensed(rng):
    """That traffic, with coarse times or not, and with a watch, ages and empty batches or not."""
    tick_s, stated, live, empty = rng.choice([0, 0, 2, 60]), *(rng.random(3) < 0.4)
    range_m, clock_s = rng.choice([3e3, 1e5]), rng.choice([0, -25, 70])
    for batch in traffic(rng):
        arrived_t = float(np.median(batch.t)) + clock_s - 40 * (rng.random() < 0.02)
        batch = replace(batch, t=batch.t - batch.t % (tick_s or 1e-9), arrived_t=max(arrived_t, 0))
        watch = Watch(float(batch.t.max()), 1, Disc(0, 0, range_m), age_s=0 if live else None)
        if stated and empty and rng.random() < 0.3:
            yield Batch.empty(structs.replace(watch, age_s=0), batch.arrived_t)
        else:
            ages_s = np.zeros(len(batch)) if live else None
            yield replace(batch, watch=watch if stated else None, age_s=ages_s)


class Stream:
    def __init__(self):
        self.learner, self.fine, self.coarse, self.seconds = model.Learner(), b"", b"", 0.0

    def fold(self, batch, hint):
        with patch.object(
            Statistics, "cover", autospec=True, side_effect=Statistics.cover
        ) as cover:
            fine = self.learner.fold(batch, hint)
        self.check(fine, len(batch), cover.call_args.args[2].sum())

    def piece(self):
        """Its last batch, as a finished stream."""
        alone = Stream()
        alone.fine = self.learner.piece()
        alone.seconds = model.totals(alone.fine).cells[0]
        assert model.patch(b"", model.diff(b"", alone.fine)) == alone.fine
        return alone

    def absorb(self, other, hint):
        fine = self.learner.absorb(other.fine, hint)
        self.check(fine, model.measurements(other.fine), other.seconds)

    def check(self, fine, rows, seconds):
        coarse = model.publish(self.coarse, fine)
        for old, new in ((self.fine, fine), (self.coarse, coarse)):
            assert model.measurements(new) == model.measurements(old) + rows
            assert model.patch(old, model.diff(old, new)) == new
        self.fine, self.coarse, self.seconds = fine, coarse, self.seconds + seconds
        lightest = np.count_nonzero(bodies.rows(fine)[:, rounding.WEIGHT] == 0)
        excess_s = model.totals(fine).cells[0] - self.seconds
        assert -ROUNDING * self.seconds <= excess_s
        assert excess_s <= ROUNDING * self.seconds + lightest * rounding.LEAST_SECONDS
        held = self.learner._statistics._state.tree
        assert held.table[:, 0].min(initial=1) > 0
        assert held.leaves.between(0, 1 << 62)[1][:, 0].min(initial=1) > 0
        assert len(held.leaves) <= tree.MAX_LEAVES + 2 * paths.MAX_ENTRIES


def live(seed, batches):
    rng = np.random.default_rng(seed)
    stream, waiting, generation, source = Stream(), [], 0, sensed(rng)
    rarely, scattered = rng.choice([0.002, 0.002, 0.03]), rng.choice([0.05, 0.05, 1])
    for _ in range(batches):
        discard, restart, lose, cut, heal, move, adopt = rng.random(7) < rarely
        generation += int(discard and rng.random() < 0.5)
        adopted = ((int(rng.integers(255)), int(rng.integers(1 << 40))),) * int(adopt)
        hint = model.Hint(model.fleet_stamp([stream.fine]), generation, adopted)
        if restart:
            stream.learner = model.Learner.restore(stream.learner.state())
        if lose:
            stream.learner = model.Learner.resume(stream.fine)
        if cut:
            waiting.append(stream)
            stream = Stream()
        if heal and waiting:
            both = [stream, waiting.pop()]
            stream, finished = both[:: rng.choice([1, -1]) if both[1].coarse else 1]
            stream.absorb(finished, hint)
        if move:
            source = sensed(rng)
        stream.fold(
            batch := next(source), structs.replace(hint, scattered=rng.random() < scattered)
        )
        piece = stream.piece()
        assert model.measurements(piece.fine) == len(batch)
        waiting += [piece] * (rng.random() < 0.05)
    for finished in waiting:
        stream.absorb(finished, model.Hint(generation=generation))
    assert model.patch(b"", model.diff(b"", stream.fine)) == stream.fine
    fleet_map = model.Fuser().fuse({"craft": stream.fine}).during("all")
    assert fleet_map.other >= 0
    return stream


if __name__ == "__main__":
    warnings.simplefilter("error")
    first, seeds, batches = map(int, sys.argv[1:])
    for seed in range(first, first + seeds):
        print(seed, end=" ", flush=True)
        print(len(bodies.rows(live(seed, batches).fine)), "cells", flush=True)
