"""The CPU time of velocity queries on a map that has just changed, in one process. See `--help`."""

import math
import os
import pickle
import time
from collections import deque
from collections.abc import Callable
from functools import partial
from pathlib import Path

import click
import numpy as np

from wakemap import model
from wakemap.area import Area
from wakemap.lab.accuracy.trial import run_offline
from wakemap.lab.worlds import make_world

SECONDS, KEPT_S = 120, 12
EVICTING_BYTES = 64 << 20


def last_seconds(kind: str, craft: int, side_m: float) -> list[dict[str, bytes]]:
    kept: deque[dict[str, bytes]] = deque(maxlen=KEPT_S)
    world = make_world(kind, 1, Area(width_m=side_m, height_m=side_m), craft)
    processes = len(os.sched_getaffinity(0))
    run_offline(world, [SECONDS], processes, on_second=lambda _, now: kept.append(dict(now)))
    return list(kept)


def cold_ms(work: Callable[[], object]) -> float:
    """A craft wakes to cold caches, so they are emptied first."""
    np.ones(EVICTING_BYTES, np.uint8).sum()
    began_s = time.thread_time()
    work()
    return 1e3 * (time.thread_time() - began_s)


@click.command()
@click.option("--world", default="fields12", show_default=True)
@click.option("--craft", default=300, show_default=True)
@click.option("--keep", type=Path, help="Stores the learned bodies here, or reads them if stored.")
def main(world: str, craft: int, keep: Path | None) -> None:
    """Fuses after each fifth of the bodies has advanced, and times the first query of each map."""
    side_m = 40_000 * math.sqrt(craft / 300)
    if keep and keep.exists():
        history = pickle.loads(keep.read_bytes())
    else:
        history = last_seconds(world, craft, side_m)
        if keep:
            keep.write_bytes(pickle.dumps(history))
    rng, fuser, bodies = np.random.default_rng(0), model.Fuser(), history[0]
    fuser.fuse(bodies).velocity([0], [0])
    point_ms = []
    for following in history[1:]:
        for fifth in range(5):
            bodies = bodies | dict(list(following.items())[fifth::5])
            ask = partial(fuser.fuse(bodies).velocity, *rng.uniform(0, side_m, (2, 1)))
            point_ms.append(cold_ms(ask))
    click.echo(f"{craft} craft, one point: {np.median(point_ms):.2f} ms, worst {max(point_ms):.2f}")
    grid = (np.indices((100, 100)).reshape(2, -1) + 0.5) * side_m / 100
    for name, xy in ("grid", grid), ("scattered", rng.uniform(0, side_m, grid.shape)):
        times_ms = [cold_ms(partial(fuser.fuse(bodies).velocity, *xy)) for _ in range(5)]
        click.echo(f"{craft} craft, 10,000 points, {name}: {np.median(times_ms):.0f} ms")


if __name__ == "__main__":
    main()
