"""`python -m wakemap.lab.dst --seed 7` replays one storm; `--seed 0-999` searches many."""

import os
import sys
from collections import Counter
from concurrent.futures import ProcessPoolExecutor

import click

from wakemap.lab.dst.storm import Storm, attempt


def _seeds(_: click.Context, __: click.Parameter, text: str) -> range:
    first, dash, last = text.partition("-")
    if not (first.isdecimal() and (not dash or (last.isdecimal() and int(last) >= int(first)))):
        raise click.BadParameter("give a number, or a range such as 0-999")
    return range(int(first), int(last or first) + 1)


@click.command()
@click.option("--seed", "seeds", required=True, callback=_seeds, help="N, or FIRST-LAST.")
@click.option("--messages", is_flag=True, help="With one seed, trace every datagram too.")
def main(seeds: range, messages: bool) -> None:
    """Run the replication core under simulated faults, and check every promise."""
    if len(seeds) == 1:
        storm = Storm(seeds[0], click.echo)
        storm.fleet.network.log_messages = messages
        storm.run()
        click.echo("Every promise held.")
        return
    totals: Counter[str] = Counter()
    with ProcessPoolExecutor(len(os.sched_getaffinity(0))) as pool:
        for seed, (failure, counts) in zip(seeds, pool.map(attempt, seeds), strict=True):
            totals += counts
            if failure:
                click.echo(f"seed {seed}: {failure}")
    click.echo(", ".join(f"{name} {number}" for name, number in sorted(totals.items())))
    click.echo(f"{totals['failed']} of {len(seeds)} seeds failed.")
    sys.exit(bool(totals["failed"]))


if __name__ == "__main__":
    main()
