"""What an operator's craft spends on the pattern list with its margins, five times a second,
without a network.

    python benchmarks/fuse_cost.py --craft 1000 --seconds 100

Each read follows a change in a fifth of the bodies. The times are the reading thread's CPU time.
"""

import gc
import math
import os
import time
import tracemalloc

import click
import numpy as np

from wakemap import model
from wakemap.area import Area
from wakemap.lab.accuracy.trial import run_offline
from wakemap.lab.worlds import KINDS, make_world

READS_A_SECOND = 5
SPAN_S = 20


def fuse_ms(fuser: model.Fuser, replica: dict[str, bytes]) -> float:
    started_s = time.thread_time()
    fleet_map = fuser.fuse(replica)
    for pattern in fleet_map.patterns:
        fleet_map.margin(pattern.id)
    return 1e3 * (time.thread_time() - started_s)


def memory_mb(replica: dict[str, bytes]) -> float:
    """Held by a fuser and its map once they have answered a point, without the bodies."""
    tracemalloc.start()
    fuser = model.Fuser()
    fleet_map = fuser.fuse(replica)
    fleet_map.velocity([0.0], [0.0])
    gc.collect()
    held, _ = tracemalloc.get_traced_memory()
    tracemalloc.stop()
    return held / 1e6


@click.command(help=__doc__, context_settings={"show_default": True})
@click.option("--world", "kind", type=click.Choice(list(KINDS)), default="fields12")
@click.option("--craft", type=click.IntRange(3, 1000), default=300)
@click.option("--seconds", type=click.IntRange(SPAN_S), default=100)
@click.option("--silent", is_flag=True, help="No sensor states its watch.")
@click.option("--seed", type=click.IntRange(0), default=0)
@click.option("--processes", type=click.IntRange(1), default=os.cpu_count())
def main(kind: str, craft: int, seconds: int, silent: bool, seed: int, processes: int) -> None:
    size_m = 40_000 * math.sqrt(craft / 300)
    world = make_world(
        kind, seed, Area(width_m=size_m, height_m=size_m), craft, silent=float(silent)
    )
    fuser, replica, samples = model.Fuser(), dict[str, bytes](), list[float]()

    def read(now_s: int, bodies: dict[str, bytes]) -> None:
        for turn in range(READS_A_SECOND):
            replica.update(list(bodies.items())[turn::READS_A_SECOND])
            samples.append(fuse_ms(fuser, replica))
        if now_s % SPAN_S == 0:
            click.echo(
                f"to {now_s} s: mean {np.mean(samples):.1f} ms, most {max(samples):.1f},"
                f" from nothing {fuse_ms(model.Fuser(), replica):.0f}; {memory_mb(replica):.1f} MB"
            )
            samples.clear()

    run_offline(world, [seconds], processes, on_second=read)


if __name__ == "__main__":
    main()
