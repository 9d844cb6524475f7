"""The options that put a fleet of the lab on radios of short range."""

import click

from wakemap.cli._types import Command, Number


def options(command: Command) -> Command:
    range_km = click.option(
        "--range-km",
        type=Number(0, 1000, min_open=True),
        metavar="R",
        help="Give each craft only a radio of this range, at a random place in its sector.",
    )
    loss = click.option(
        "--loss",
        type=Number(0, 1, max_open=True),
        default=0,
        metavar="SHARE",
        help="Of the frames that each radio should hear, such as 0.02.",
    )
    return range_km(loss(command))


def check(range_km: float | None, loss: float) -> None:
    if loss and not range_km:
        raise click.UsageError("--loss is that of radios: add --range-km")
