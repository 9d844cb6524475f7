"""Positions, or a place's name, as a command's arguments."""

import re
from collections.abc import Sequence
from typing import Any

import click
import msgspec
import numpy as np
from numpy.typing import NDArray

from wakemap.area import MARGIN_M, Area
from wakemap.cli._options import Decorator, Pair
from wakemap.client import Operator
from wakemap.errors import WakemapError
from wakemap.places import Place, folded

_ANGLE = r"(\d{1,3})°\s*([0-5]?\d(?:\.\d+)?)['\u2032]?\s*"
_AS_PRINTED = re.compile(rf"(?<![\d.-]){_ANGLE}([NS])[\s,]*{_ANGLE}([EW])")


def command(metavar: str, or_name: bool = False) -> Decorator:
    """Makes a command that is passed `places`: the columns `lon` and `lat`, or words for `find`."""
    # A western longitude starts with a minus, and must not be taken for an option.
    made = click.command(context_settings={"ignore_unknown_options": True})
    places = click.argument(
        "places", metavar=metavar, nargs=-1, callback=None if or_name else _degrees
    )
    return lambda function: made(places(function))


def find(operator: Operator, kind: str, words: Sequence[str]) -> dict[str, Any]:
    """The columns `lon` and `lat` of some positions, or of the place that the words name."""
    try:
        points = _degrees(click.get_current_context(), None, words)
    except click.BadParameter as error:
        named, name = operator.places(), folded(" ".join(words))
        for place in (its for its in named if folded(its.name) == name):
            if place.kind != kind:
                raise WakemapError(
                    f"{place.name} is a {place.kind}; ask `wakemap {place.kind}`"
                ) from None
            return place.points
        known = ", ".join(repr(its.name) for its in named if its.kind == kind)
        why = f"{error.message}, and no {kind} has that name. Named: {known or 'none'}"
        raise click.BadParameter(why) from None
    warn_if_swapped(operator, **points)
    return points


def listed(named: Sequence[Place]) -> str:
    return "\n".join(f"{its.kind}  {its.name}" for its in named) or "No place has a name."


def area_of(operator: Operator) -> Area:
    return msgspec.convert(operator.read("/v1/area")["area"], Area)


def warn_if_swapped(operator: Operator, lon: Sequence[float], lat: Sequence[float]) -> None:
    area = area_of(operator)

    def near(east: Sequence[float], north: Sequence[float]) -> NDArray[np.bool_]:
        return area.distance_m(*area.to_xy(east, north)) <= MARGIN_M

    if (~near(lon, lat) & near(lat, lon)).any():
        centre = f"{area.lon:g},{area.lat:g}"
        click.echo(f"The longitude comes first: this area's centre is {centre}.", err=True)


def _degrees(context: click.Context, _: object, words: Sequence[str]) -> dict[str, list[float]]:
    """A shell may have split a position of the map's in two."""

    def decimal(match: re.Match[str]) -> str:
        lat, lon = (
            (int(whole) + float(minutes) / 60) * (-1 if side in "SW" else 1)
            for whole, minutes, side in (match.group(1, 2, 3), match.group(4, 5, 6))
        )
        return f" {lon},{lat} "

    pairs = re.sub(r"\s*,\s*", ",", _AS_PRINTED.sub(decimal, " ".join(words))).split()
    points = [Pair().convert(pair, None, context) for pair in pairs]
    return {"lon": [lon for lon, _ in points], "lat": [lat for _, lat in points]}
