"""`python -m wakemap.lab.dst --seed 7` replays one storm; `--seed 0-999` searches many."""

import os
import sys
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path
from typing import TextIO

import click

from wakemap.lab.dst.planner import Planner
from wakemap.lab.dst.plans import Plan, shrunk
from wakemap.lab.dst.storm import FIXED, Storm, attempt


def _seeds(_: click.Context, __: click.Parameter, text: str | None) -> range:
    if text is None:
        return range(0)
    first, dash, last = text.partition("-")
    if not (first.isdecimal() and (not dash or (last.isdecimal() and int(last) >= int(first)))):
        raise click.BadParameter("give a number, or a range such as 0-999")
    return range(int(first), int(last or first) + 1)


@click.command()
@click.option("--seed", "seeds", callback=_seeds, help="N, or FIRST-LAST.")
@click.option("--plan", "stored", type=click.File(), help="A stored plan, in place of a seed.")
@click.option("--stations", default=0, help="Shore stations to add to each seed's fleet.")
@click.option("--print", "prints", is_flag=True, help="Print one storm's plan, and run nothing.")
@click.option("--shrink", is_flag=True, help="Print a shorter plan that fails in the same way.")
@click.option("--messages", is_flag=True, help="With one storm, trace every datagram too.")
@click.option("--keep", type=Path, help="With many seeds, a folder for the plans that fail.")
def main(
    seeds: range,
    stored: TextIO | None,
    stations: int,
    prints: bool,
    shrink: bool,
    messages: bool,
    keep: Path | None,
) -> None:
    """Run the replication core under simulated faults, and check every promise."""
    if bool(seeds) == bool(stored):
        raise click.UsageError("give either --seed or --plan")
    if len(seeds) > 1:
        sys.exit(_search(seeds, stations, keep) > 0)
    plan = Plan.parse(stored.read()) if stored else Planner(seeds[0], stations).draw()
    if prints or shrink:
        click.echo(shrunk(plan, lambda its: Storm(its).run(), FIXED) if shrink else plan, nl=False)
        return
    storm = Storm(plan, click.echo)
    storm.fleet.network.log_messages = messages
    storm.run()
    click.echo("Every promise held.")


def _search(seeds: range, stations: int, keep: Path | None) -> int:
    totals: Counter[str] = Counter()
    with ProcessPoolExecutor(len(os.sched_getaffinity(0))) as pool:
        found = pool.map(partial(attempt, stations=stations), seeds)
        for seed, (failure, counts) in zip(seeds, found, strict=True):
            totals += counts
            if failure:
                click.echo(f"seed {seed}: {failure}")
            if failure and keep:
                keep.mkdir(parents=True, exist_ok=True)
                (keep / f"{seed}.jsonl").write_text(str(Planner(seed, stations).draw()))
    click.echo(", ".join(f"{name} {number}" for name, number in sorted(totals.items())))
    click.echo(f"{totals['failed']} of {len(seeds)} seeds failed.")
    return totals["failed"]


if __name__ == "__main__":
    main()
