"""The options of a simulated world and its radios, and the guard that keeps it from a real map."""

import asyncio
from contextlib import suppress
from pathlib import Path
from typing import Any

import click

from wakemap.cli._options import Command, Decorator, Number, count, radio, share
from wakemap.errors import WakemapError
from wakemap.fleet import Running
from wakemap.lab.oracle import Oracle
from wakemap.lab.worlds import KINDS
from wakemap.node.links.group import USUAL_KBIT

_SIMULATED_FILE = "simulated.txt"

yes = click.option("--yes", is_flag=True, help="Do not ask if the fleet is a real one.")


def ask_first(folder: Path, agreed: bool) -> Oracle:
    """Simulated rows stay in the map. All that no simulation has noted in `folder` are real."""
    oracle, noted = asyncio.run(Oracle.of_fleet(Running.load(folder))), folder / _SIMULATED_FILE
    oracle.may_hold_back = True  # It may have radios.
    simulated = sum(map(int, noted.read_text().split())) if noted.exists() else 0
    real = oracle.measurements - simulated
    is_deployed = not all(craft.pid for craft in Running.load(folder).craft)
    if (real > 0 or is_deployed) and not agreed:
        holds = f"holds {real:,}" if real > 0 else "is deployed for"
        warning = f"This fleet {holds} real measurements. Simulated ones would mix with them"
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
    told = radio(f"{USUAL_KBIT}, or a lower --kbit")
    return range_km(loss(kbit(told(command))))


def check_radios(options: dict[str, Any]) -> None:
    """Also tells craft the rate of a channel that is slower than they would assume."""
    given = [name for name in ("loss", "kbit", "radio_kbit", "duty") if options[name]]
    if given and not options["range_km"]:
        raise click.UsageError(f"--{given[0].replace('_', '-')} is that of radios: add --range-km")
    if not options["radio_kbit"] and (options["kbit"] or USUAL_KBIT) < USUAL_KBIT:
        options["radio_kbit"] = options["kbit"]
