"""The CPU time of `Learner.fold` as a craft meets it: once a second, with cold caches.

Each sector's learner has a process of its own. A loop in one process is about twice as fast.

    taskset -c 0-3 python benchmarks/fold_cost.py fields12
"""

import math
import multiprocessing
import time
from functools import partial
from itertools import islice

import click
import numpy as np

from wakemap import model
from wakemap.area import Area
from wakemap.lab.accuracy.trial import START_T
from wakemap.lab.worlds import KINDS, make_world

CRAFT = 48


def fold_times_ms(kind: str, age_s: int, seconds: int, sector: int) -> list[float]:
    size_m = 40_000 * math.sqrt(CRAFT / 300)
    world = make_world(kind, 1, Area(width_m=size_m, height_m=size_m), CRAFT)
    scans = islice(world.traffic([sector], START_T), age_s + seconds)
    batches = [batch for scan in scans for _, batch, _ in scan]
    learner, times_ms = model.Learner(), []
    for batch in batches[:-seconds]:
        learner.fold(batch)
    for batch in batches[-seconds:]:
        time.sleep(1 - (time.time() + sector / CRAFT) % 1)
        started_s = time.thread_time()
        learner.fold(batch)
        times_ms.append(1e3 * (time.thread_time() - started_s))
    return times_ms


@click.command(help=__doc__)
@click.argument("kind", type=click.Choice(list(KINDS)))
@click.option("--age", "age_s", default=100, help="Seconds of traffic to fold first, untimed.")
@click.option("--seconds", default=40, type=click.IntRange(1))
def main(kind: str, age_s: int, seconds: int) -> None:
    with multiprocessing.Pool(CRAFT) as pool:
        each = pool.map(partial(fold_times_ms, kind, age_s, seconds), range(CRAFT), 1)
    times_ms = np.concatenate(each)
    p50, p99 = np.percentile(times_ms, [50, 99])
    click.echo(
        f"{len(times_ms)} folds: mean {times_ms.mean():.2f}, p50 {p50:.2f}, p99 {p99:.2f} ms"
    )


if __name__ == "__main__":
    main()
