"""Searches the constants in `model/settings/posterior.py`, one number at a time. See `--help`."""

import math
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

import click
import numpy as np

from wakemap import model
from wakemap.area import Area
from wakemap.lab.accuracy import holdout
from wakemap.lab.accuracy.answers import from_map
from wakemap.lab.accuracy.scoring import Exam
from wakemap.lab.accuracy.trial import run_offline
from wakemap.lab.worlds import make_world
from wakemap.model.settings import posterior as settings

SECONDS, LEAST_GAIN = 300, 6e-4


def world_case(kind: str, seed: int, craft: int) -> Callable[[], float]:
    """Minus the log of the RMSE."""
    side_m, bodies = 40_000 * math.sqrt(craft / 300), dict[str, bytes]()
    world = make_world(kind, seed, Area(width_m=side_m, height_m=side_m), craft)
    run_offline(world, [SECONDS], on_second=lambda _, now: bodies.update(now))
    exam = Exam(world, SECONDS)
    return lambda: -math.log(exam.score(from_map(model.Fuser().fuse(bodies))).rmse_m_s)


def file_case(path: Path, seed: int, craft: int) -> Callable[[], float]:
    """The nats of unseen vessels. Fields are fitted once, so only what a query reads can move."""
    split = holdout.Split.of(*holdout.load(path, 40_000), seed)
    (source,) = holdout.learn_offline([split.training], craft)
    return lambda: split.nats(split.log_densities(source(split.test[:, :2])))[0]


def nudged(value: Any, factor: float) -> Iterator[Any]:
    """The value with each of its numbers in turn times `factor`."""
    if not isinstance(value, tuple):
        yield type(value)(float(f"{value * factor:.2g}"))
        return
    for at, item in enumerate(value):
        for other in nudged(item, factor):
            yield getattr(value, "_make", tuple)((*value[:at], other, *value[at + 1 :]))


@click.command()
@click.argument("names", nargs=-1)
@click.option("--world", "kinds", multiple=True, help="A kind of world, to fit the fields' RMSE.")
@click.option("--file", "paths", multiple=True, type=Path, help="Real traffic, to fit the parts.")
@click.option("--seed", "seeds", multiple=True, default=[0])
@click.option("--craft", "fleets", multiple=True, default=[30])
@click.option("--step", default=1.5, show_default=True)
def main(names: list[str], kinds: Any, paths: Any, seeds: Any, fleets: Any, step: float) -> None:
    """Prints each change to the constants NAMES that raises the mean score of all cases."""
    makers = [(world_case, kind) for kind in kinds] + [(file_case, path) for path in paths]
    cases = [make(of, seed, craft) for make, of in makers for seed in seeds for craft in fleets]

    def score(name: str, value: Any) -> float:
        setattr(settings, name, value)
        return float(np.mean([case() for case in cases]))

    for name in names:
        best = score(name, kept := getattr(settings, name))
        click.echo(f"{best:.4f} {name} = {kept}")
        while True:
            tried = [*nudged(kept, step), *nudged(kept, 1 / step)]
            scores = [score(name, value) for value in tried]
            if max(scores) < best + LEAST_GAIN:
                break
            best, kept = max(scores), tried[np.argmax(scores)]
            click.echo(f"{best:.4f} {name} = {kept}")
        setattr(settings, name, kept)


if __name__ == "__main__":
    main()
