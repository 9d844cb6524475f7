"""The kinds of value, and of option, that several commands take."""

import math
from collections.abc import Callable
from pathlib import Path
from typing import Any

import click

Command = Callable[..., Any]
Decorator = Callable[[Command], Command]
FILE = click.Path(exists=True, dir_okay=False, path_type=Path)
FOLDER = click.Path(file_okay=False, path_type=Path)


class Number(click.FloatRange):
    """Click's own range lets NaN through."""

    def convert(self, value: Any, param: Any, ctx: Any) -> Any:
        if math.isnan(number := super().convert(value, param, ctx)):
            self.fail(f"{value!r} is not a number", param, ctx)
        return number


POSITIVE = Number(0, min_open=True)


class Pair(click.ParamType):
    """Two numbers with a comma between them."""

    name = "pair"

    def convert(self, value: Any, param: Any, ctx: Any) -> tuple[float, float]:
        try:
            first, second = map(float, value.split(","))
        except ValueError:
            first = second = math.nan
        if not (math.isfinite(first) and math.isfinite(second)):
            self.fail(f"{value!r} is not two numbers with a comma between them", param, ctx)
        return first, second


def count(name: str, least: int, most: int | None, meaning: str = "", **more: Any) -> Decorator:
    return click.option(name, type=click.IntRange(least, most), help=meaning, **more)


def share(name: str, meaning: str) -> Decorator:
    kind = Number(0, 1, max_open=True)
    return click.option(name, type=kind, default=0, metavar="SHARE", help=meaning)


def duration(name: str, kind: click.ParamType, meaning: str, default: int | None = 0) -> Decorator:
    """Its parameter has the unit: `--warm-up` is `warm_up_s`."""
    parameter = f"{name.lstrip('-').replace('-', '_')}_s"
    return click.option(
        name, parameter, type=kind, default=default, metavar="SECONDS", help=meaning
    )


def radio_kbit(rate_default: str) -> Decorator:
    return click.option(
        "--radio-kbit",
        type=Number(1, 100_000),
        metavar="N",
        help="The rate at which a craft takes its radio to broadcast. Too low is safe, and the true"
        f" one gives the freshest answers.  [default: {rate_default}]",
    )


raw_frames = click.option(
    "--raw-frames",
    is_flag=True,
    help="A craft leaves out IP and UDP wherever all in its range can hear that. It needs the"
    " capability CAP_NET_RAW.",
)


def radio(rate_default: str) -> Decorator:
    """Adds `--radio-kbit` and `--duty`."""
    duty = click.option(
        "--duty",
        type=Number(0, 100, min_open=True),
        metavar="PERCENT",
        help="A craft sends for at most this share of any hour. It then refuses batches.",
    )
    return lambda command: radio_kbit(rate_default)(duty(command))
