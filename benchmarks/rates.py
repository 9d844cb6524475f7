"""How often near ties join or split patterns, or move their ids. See docs/accuracy.md.

python benchmarks/rates.py 179000
"""

import sys
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

import click
import numpy as np

sys.path.append(str(Path(__file__).parents[1] / "tests"))
import near_ties
from model.test_grouping import is_split


@click.command(help=__doc__)
@click.argument("first_seed", type=int)
@click.option("--processes", default=3, show_default=True)
def main(first_seed: int, processes: int) -> None:
    with ProcessPoolExecutor(processes) as pool:

        def run(trial, count):
            return list(pool.map(trial, range(first_seed, first_seed + count)))

        click.echo(f"Twelve fields: {sum(run(is_split, 100))} of 100 worlds are wrong.")
        counts = np.array(run(near_ties.twelve_lanes, 8))
        found = dict(zip(*np.array(np.unique(counts, return_counts=True)).tolist(), strict=True))
        click.echo(f"Twelve lanes: maps by their number of patterns, {found}.")
        shares = np.array(run(near_ties.in_another_order, 16))
        click.echo(f"Another order: {shares.mean():.2f} stay together; {np.sort(shares).round(2)}.")
        kept = np.array([each[0] for each in run(near_ties.day_by_day, 16)])
        click.echo(f"Ids kept, by night: {kept.mean(axis=0).round(3)};")
        click.echo(f"nights under 0.8, of {len(kept)} each: {(kept < 0.8).sum(axis=0)}.")


if __name__ == "__main__":
    main()
