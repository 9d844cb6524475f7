"""`python -m wakemap.lab.dst --seed 7` replays one storm; `--seed 0-999` searches many."""

import gc
import os
import sys
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from functools import partial

import click

from wakemap.lab.dst.cuts import Cuts
from wakemap.lab.dst.flights import Flights
from wakemap.lab.dst.restores import Restores
from wakemap.lab.dst.storm import Moves, Storm, attempt


def _seeds(_: click.Context, __: click.Parameter, text: str) -> range:
    first, dash, last = text.partition("-")
    if not (first.isdecimal() and (not dash or (last.isdecimal() and int(last) >= int(first)))):
        raise click.BadParameter("give a number, or a range such as 0-999")
    return range(int(first), int(last or first) + 1)


def _fly(life: Flights, flights: int) -> None:
    for tenth in range(1, 11):
        while life.counts["flights"] < flights * tenth / 10:
            life.fly_a_round()
        streams = life.streams
        done = ", ".join(f"{number} {name}" for name, number in sorted(life.counts.items()))
        mean, most = streams.total() / len(streams), max(streams.values())
        click.echo(f"{done}: {mean:.2f} streams a craft, and {most} at most")
    life.end()
    click.echo("Every promise held.")


def _cut(life: Cuts, cuts: int) -> None:
    gc.set_threshold(1_000_000)  # With 300 craft, collections would take a third of the time.
    for cut in range(1, cuts + 1):
        life.cut()
        if cut * 10 % cuts < 10:
            click.echo(
                f"{cut} cuts: " + ", ".join(f"{n} {what}" for what, n in life.sizes().items())
            )
    click.echo("Every promise held.")


@click.command()
@click.option("--seed", "seeds", required=True, callback=_seeds, help="N, or FIRST-LAST.")
@click.option("--messages", is_flag=True, help="With one seed, trace every datagram too.")
@click.option("--restores", is_flag=True, help="In each storm, restore all craft from copies.")
@click.option("--moves", is_flag=True, help="In each storm, also move data folders.")
@click.option("--flights", default=0, help="In place of storms, so many flights in each fleet.")
@click.option("--cuts", default=0, help="In place of storms, so many cuts of each fleet.")
@click.option("--craft", default=16, show_default=True, help="With --flights or --cuts.")
@click.option("--gone", default=0, help="With --cuts, so many craft are off throughout.")
@click.option("--off-s", default=1200.0, show_default=True, help="Between a craft's flights.")
@click.option("--neighbours", default=0, help="With --flights, radios reach about so many.")
def main(
    seeds: range,
    messages: bool,
    restores: bool,
    moves: bool,
    flights: int,
    cuts: int,
    craft: int,
    gone: int,
    off_s: float,
    neighbours: int,
) -> None:
    """Run the replication core under simulated faults, and check every promise."""
    if flights:
        for seed in seeds:
            _fly(Flights(craft, off_s, seed, neighbours), flights)
        return
    if cuts:
        for seed in seeds:
            _cut(Cuts(craft, seed, gone), cuts)
        return
    kind = Restores if restores else Moves if moves else Storm
    if len(seeds) == 1:
        storm = kind(seeds[0], click.echo)
        storm.fleet.network.log_messages = messages
        storm.run()
        click.echo("Every promise held.")
        return
    totals: Counter[str] = Counter()
    with ProcessPoolExecutor(len(os.sched_getaffinity(0))) as pool:
        for seed, (failure, counts) in zip(
            seeds, pool.map(partial(attempt, kind=kind), seeds), strict=True
        ):
            totals += counts
            if failure:
                click.echo(f"seed {seed}: {failure}")
    click.echo(", ".join(f"{name} {number}" for name, number in sorted(totals.items())))
    click.echo(f"{totals['failed']} of {len(seeds)} seeds failed.")
    sys.exit(bool(totals["failed"]))


if __name__ == "__main__":
    main()
