"""Counts of nine standing craft that state no watch, in sectors that adjoin or overlap.

python benchmarks/unsaid.py FIRST_SEED SEEDS

Vessels and their margins are shares of the truth, for all time.
"""

import math
import sys
from concurrent.futures import ProcessPoolExecutor
from itertools import islice, product

import numpy as np

from wakemap import model
from wakemap.area import Area
from wakemap.lab.accuracy.answers import from_map
from wakemap.lab.accuracy.counts import Counter
from wakemap.lab.accuracy.trial import START_T
from wakemap.lab.worlds import make_world

CRAFT, SECONDS, LAYOUTS = 9, 400, ("grid", "voronoi", "overlapping", "discs")
HEADS = "Sectors", "Vessels", "Low", "High", "Error over a central counter's", "Densities held"


def score(layout: str, seed: int) -> list[float]:
    side_m = 40_000 * math.sqrt(CRAFT / 300)
    area = Area(width_m=side_m, height_m=side_m)
    world = make_world("mixed", seed, area, CRAFT, silent=1, scan_s=2, layouts=(layout,))
    learners, bodies = [model.Learner() for _ in range(CRAFT)], dict[str, bytes]()
    for scans in islice(world.traffic(range(CRAFT), START_T), SECONDS):
        for craft, batch, _ in scans:
            old = bodies.get(str(craft), b"")
            bodies[str(craft)] = model.publish(old, learners[craft].fold(batch))
    present, counter = model.Fuser().fuse(bodies), Counter(world, SECONDS)
    counts = counter.score(from_map(ever := present.during("all")), from_map(present))
    x, y = counter.xy.T
    low, high, _ = ever.density_margins(x, y, ever.density(x, y))
    held = np.average((low <= counter.truth) & (counter.truth <= high), weights=counter.truth)
    margin = np.divide(ever.margin()[:2], counter.vessels)
    return [counts.vessels, *margin, counts.error / counts.central_error, held]


if __name__ == "__main__":
    first, count = map(int, sys.argv[1:])
    worlds = zip(*product(LAYOUTS, range(first, first + count)), strict=True)
    with ProcessPoolExecutor() as pool:
        means = np.reshape(list(pool.map(score, *worlds)), (len(LAYOUTS), count, -1)).mean(axis=1)
    print("", *HEADS, "", sep="|")
    for layout, figures in zip(LAYOUTS, means, strict=True):
        print("", layout, *(f"{each:.2f}" for each in figures), "", sep="|")
