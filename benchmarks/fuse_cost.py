"""The processor time of fuses and reads, in one thread and without a network.

    python benchmarks/fuse_cost.py --patrols patrols.pickle
    python benchmarks/fuse_cost.py --world fields12 --craft 1000

The recording of patrols is the one that asked_craft.py makes. Each map follows three seconds.
"""

import math
import os
import pickle
import time
import tracemalloc
from collections import defaultdict
from pathlib import Path

import click
import numpy as np

from wakemap import model
from wakemap.area import Area
from wakemap.lab.accuracy.trial import run_offline
from wakemap.lab.worlds import KINDS, make_world
from wakemap.node.host import memory
from wakemap.node.reading import answers

MAPS, APART_S, POINTS = 9, 3, 10

Replica = dict[str, bytes]


def recorded(path: Path) -> list[Replica]:
    _, aged, _, seconds = pickle.loads(path.read_bytes())
    bodies, replicas = {craft: its.coarse for craft, its in aged.items()}, []
    for steps in seconds[: MAPS * APART_S]:
        bodies |= {craft: model.patch(bodies[craft], step, 0) for craft, step in steps.items()}
        replicas.append({f"{craft:04}-1.1": body for craft, body in bodies.items()})
    return replicas[::APART_S]


def learned(kind: str, craft: int, seconds: int, seed: int) -> list[Replica]:
    side_m, replicas = 40_000 * math.sqrt(craft / 300), list[Replica]()
    world = make_world(kind, seed, Area(width_m=side_m, height_m=side_m), craft)
    cores = len(os.sched_getaffinity(0))
    run_offline(world, [seconds], cores, on_second=lambda _, now: replicas.append(dict(now)))
    return replicas[-MAPS * APART_S :: APART_S]


def prepared(fuser: model.Fuser, replica: Replica) -> model.FleetMap:
    list((fused := fuser.fuse(replica)).prepare())
    return fused


def read(fused: model.FleetMap, xy: np.ndarray) -> None:
    answers.water(fused, *xy.T, fused.velocity(*xy.T).density)


@click.command(help=__doc__, context_settings={"show_default": True})
@click.option("--patrols", type=click.Path(exists=True, path_type=Path))
@click.option("--world", "kind", type=click.Choice(list(KINDS)), default="fields12")
@click.option("--craft", type=click.IntRange(3, 1000), default=300)
@click.option("--seconds", type=click.IntRange(MAPS * APART_S), default=66)
@click.option("--seed", type=click.IntRange(0), default=0)
def main(patrols: Path | None, kind: str, craft: int, seconds: int, seed: int) -> None:
    replicas = recorded(patrols) if patrols else learned(kind, craft, seconds, seed)
    memory.keep_for_reuse()
    prepared(model.Fuser(), dict([*replicas[0].items()][:3]))  # It imports what a fuse needs.
    times_ms, fuser, rng = defaultdict(list), model.Fuser(), np.random.default_rng(seed)

    def timed(name, work, *given):
        began_s, result = time.thread_time(), work(*given)
        times_ms[name].append(1e3 * (time.thread_time() - began_s))
        return result

    for number, replica in enumerate(replicas):
        fused = timed("a later fuse" if number else "the first fuse", prepared, fuser, replica)
        places = fused.cells.mean[:, :2]
        for xy in rng.choice(places, (POINTS, 1)) + rng.normal(0, 100, (POINTS, 1, 2)):
            timed("a point", read, fused, xy)
    for name in "10,000 points", "10,000 others":
        timed(name, read, fused, rng.uniform(places.min(axis=0), places.max(axis=0), (10_000, 2)))
    for name, each in times_ms.items():
        click.echo(f"{name}: {np.median(each):.1f} ms, at most {max(each):.1f}")
    tracemalloc.start()
    fuser = model.Fuser()
    for replica in replicas[:3]:
        fused = prepared(fuser, replica)
    held, peak = tracemalloc.get_traced_memory()
    click.echo(f"a fuser and its map: {held / 1e6:.0f} MB, at most {peak / 1e6:.0f}")


if __name__ == "__main__":
    main()
