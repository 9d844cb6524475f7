"""Scores every kind of world, and sets the result beside earlier ones. See `--help`."""

import json
import math
from collections import defaultdict
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path
from statistics import fmean, geometric_mean

import click
import msgspec

from wakemap.area import Area
from wakemap.lab.accuracy.trial import run_offline
from wakemap.lab.worlds import KINDS, make_world

Run = dict[str, float]
"""One world's figures."""
Runs = dict[tuple[str, int], Run]

STANDING = [kind for kind, recipe in KINDS.items() if recipe.motion == "stand"]
"""The others need an hour of traffic, and `wakemap score`."""
COLUMNS = {
    "exact": ("exact sets", sum, "{:3d}"),
    "rmse_m_s": ("RMSE, m/s", geometric_mean, "{:6.3f}"),
    "coverage": ("cov", fmean, "{:5.2f}"),
    "mean_coverage": ("mean_cov", fmean, "{:5.2f}"),
    "unanswered": ("unanswered", fmean, "{:6.3f}"),
    "delta_bytes": ("step, B", fmean, "{:5.1f}"),
}


def score(craft: int, seconds: int, kind: str, seed: int) -> str:
    side_m = 40_000 * math.sqrt(craft / 300)
    world = make_world(kind, seed, Area(width_m=side_m, height_m=side_m), craft)
    return msgspec.json.encode(run_offline(world, [seconds])).decode()


def read(path: Path) -> Runs:
    reports = map(json.loads, path.read_text().splitlines())
    return {(r["kind"], r["seed"]): r["scores"][-1] | r["costs"] for r in reports}


def table(several: list[Runs]) -> list[str]:
    """A line for each kind and one for all, on the worlds that all have."""
    groups = defaultdict(list)
    for world in several[0]:
        if all(world in runs for runs in several):
            groups[world[0]].append(world)
    groups["all"] = [world for worlds in groups.values() for world in worlds]
    widths = [len(form.format(0)) * len(several) for *_, form in COLUMNS.values()]
    titles = [title.rjust(width) for (title, *_), width in zip(COLUMNS.values(), widths)]  # noqa: B905
    lines = [" |".join([f"{'':14}", *titles])]
    for kind, worlds in groups.items():
        cells = [
            "".join(form.format(mean(runs[w][name] for w in worlds)) for runs in several)
            for name, (_, mean, form) in COLUMNS.items()
        ]
        cells = [cell.rjust(len(title)) for cell, title in zip(cells, titles, strict=True)]
        lines.append(" |".join([f"{kind:11}{len(worlds):3}", *cells]))
    return lines


@click.command()
@click.argument("result", type=Path)
@click.argument("earlier", nargs=-1, type=click.Path(exists=True, path_type=Path))
@click.option(
    "--kind", "kinds", multiple=True, default=STANDING, help="[default: all whose craft stand]"
)
@click.option("--seed", "seeds", multiple=True, type=int, help="Without one, nothing is run.")
@click.option("--craft", default=30, show_default=True)
@click.option("--seconds", default=200, show_default=True)
@click.option("--processes", default=3, show_default=True)
def main(
    result: Path,
    earlier: list[Path],
    kinds: list[str],
    seeds: list[int],
    craft: int,
    seconds: int,
    processes: int,
) -> None:
    """Adds the worlds that RESULT lacks to it, as `wakemap score --json` writes them. Then prints
    each figure of RESULT, followed by those of the EARLIER files."""
    done = read(result) if result.exists() else {}
    worlds = [(kind, seed) for seed in seeds for kind in kinds if (kind, seed) not in done]
    with ProcessPoolExecutor(processes) as pool, result.open("a", buffering=1) as file:
        for run in [pool.submit(partial(score, craft, seconds), *world) for world in worlds]:
            print(run.result(), file=file)
    click.echo("\n".join(table([read(path) for path in (result, *earlier)])))


if __name__ == "__main__":
    main()
