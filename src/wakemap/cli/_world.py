"""The options that choose a simulated world, and the guard that keeps it out of a real map."""

import asyncio
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path

import click

from wakemap.cli._types import Command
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


def options(default_kind: str) -> Callable[[Command], Command]:
    """Adds `--world` and `--seed`."""
    world = click.option(
        "--world",
        type=click.Choice(list(KINDS)),
        default=default_kind,
        show_default=True,
        metavar="KIND",
        help=f"The kind of traffic: {', '.join(KINDS)}.",
    )
    seed = click.option(
        "--seed",
        type=click.IntRange(min=0),
        default=1,
        show_default=True,
        help="Draws the world within its kind.",
    )
    return lambda command: world(seed(command))
