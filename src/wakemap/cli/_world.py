"""The options of a simulated world and its radios, and the guard that keeps it from a real map."""

import asyncio
from contextlib import suppress
from pathlib import Path

import click

from wakemap.cli._options import Command, Decorator, Number, count, share
from wakemap.errors import WakemapError
from wakemap.fleet import Running
from wakemap.lab.oracle import Oracle
from wakemap.lab.worlds import KINDS

_SIMULATED_FILE = "simulated.txt"

yes = click.option("--yes", is_flag=True, help="Do not ask if the fleet holds real measurements.")


def ask_first(folder: Path, agreed: bool) -> Oracle:
    """Simulated rows stay in the map. All that no simulation has noted in `folder` are real."""
    oracle, noted = asyncio.run(Oracle.of_fleet(Running.load(folder))), folder / _SIMULATED_FILE
    oracle.may_hold_back = True  # It may have radios.
    simulated = sum(map(int, noted.read_text().split())) if noted.exists() else 0
    if (real := oracle.measurements - simulated) > 0 and not agreed:
        warning = f"This fleet holds {real:,} real measurements. Simulated ones would mix with them"
        with suppress(click.Abort):
            agreed = click.confirm(f"{warning} for good. Go on?", err=True)
        if not agreed:
            raise WakemapError("Nothing was sent. Use another fleet, or give --yes.")
    return oracle


def note_simulated(folder: Path, rows: int) -> None:
    with suppress(OSError), open(folder / _SIMULATED_FILE, "a") as file:
        print(rows, file=file)


def options(default_kind: str) -> Decorator:
    """Adds `--world` and `--seed`."""
    world = click.option(
        "--world",
        type=click.Choice(list(KINDS)),
        default=default_kind,
        metavar="KIND",
        help=f"The kind of traffic: {', '.join(KINDS)}.",
    )
    seed = count("--seed", 0, None, "Draws the world within its kind.", default=1)
    return lambda command: world(seed(command))


def radios(command: Command) -> Command:
    range_km = click.option(
        "--range-km",
        type=Number(0, 1000, min_open=True),
        metavar="R",
        help="Give each craft only a radio of this range, at a random place in its sector.",
    )
    loss = share("--loss", "Of the frames that each radio should hear, such as 0.02.")
    kbit = click.option(
        "--kbit",
        type=Number(1, 100_000),
        metavar="N",
        help="The radios share one channel of this rate, on which their frames collide.",
    )
    return range_km(loss(kbit(command)))


def check_radios(range_km: float | None, loss: float, kbit: float | None) -> None:
    if (loss or kbit) and not range_km:
        raise click.UsageError(f"--{'loss' if loss else 'kbit'} is that of radios: add --range-km")
