"""The kinds of value that several commands take."""

import math
from collections.abc import Callable
from pathlib import Path
from typing import Any

import click

Command = Callable[..., Any]
FILE = click.Path(exists=True, dir_okay=False, path_type=Path)
FOLDER = click.Path(file_okay=False, path_type=Path)


class Number(click.FloatRange):
    """Click's own range lets NaN through."""

    def convert(self, value: Any, param: Any, ctx: Any) -> Any:
        if math.isnan(number := super().convert(value, param, ctx)):
            self.fail(f"{value!r} is not a number", param, ctx)
        return number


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
