"""`wakemap velocity`: the traffic to expect at some points."""

import math
import time
from collections.abc import Iterator
from typing import Any

import click
import numpy as np

from wakemap import ranges
from wakemap.area import KNOT_M_S
from wakemap.cli import _ask, _health, _places
from wakemap.client import shapes
from wakemap.client._operator import Period, with_period
from wakemap.gis import NOT_WATCHED

_HEADER = ("Point", "Pattern", "Share", "Speed", "Course", "One vessel (95%)", "The average (95%)")
_WIDE_S = 3600
"""A wider margin of `last_watched` is shown in place of the time."""
_WATER_HEADER = ("Point", "Vessels per km²", "Watched for", "Last watched (UTC)")
_RARE = 0.01
_UNKNOWN_PAST_DEG = 60


@_places.command("[LON,LAT]...")
@click.option("--lon", type=float, help="Degrees east, with --lat.")
@click.option("--lat", type=float, help="Degrees north.")
@click.option("--x", type=float, help="Metres east of the area's south-west corner, with --y.")
@click.option("--y", type=float, help="Metres north of it.")
@_ask.options("operator")
@_ask.time_options
@_ask.json_option
def command(
    places: dict[str, list[float]],
    target: _ask.Target,
    period: Period,
    at: float | None,
    as_json: bool,
    **named: float | None,
) -> None:
    """Show each pattern's speed, course and share of the traffic at some points, and when a
    sensor last watched there.

    \b
    wakemap velocity -73.9675,40.7350 --fleet DIR
    wakemap velocity 40°44.10N 073°58.05W --fleet DIR
    wakemap velocity --x 12000 --y 30500 --fleet DIR

    Margins are 95%: how far one vessel strays, and how well the average is known. A course is
    unknown where one vessel's strays by over 60°, or the average might point the other way.
    """
    points = {name: [value] for name, value in named.items() if value is not None}
    if places["lon"] and not points:
        points = places
    elif places["lon"] or set(points) not in ({"x", "y"}, {"lon", "lat"}):
        raise click.UsageError("give points as LON,LAT, or one as --lon and --lat, or --x and --y")
    with target.operator() as operator:
        reply = operator.read(with_period("/v1/velocity", period, at), points)
        if "lon" in points and not all(reply["points"]):
            _places.warn_if_swapped(operator, **points)
        if as_json:
            _ask.print_json(reply)
        else:
            _print(reply, points, operator.patterns(period, at=at)["patterns"])
            _ask.say_when(at)
        _health.add_doubts(operator, as_json)


def _print(
    reply: dict[str, Any], points: dict[str, list[float]], listed: list[shapes.Pattern]
) -> None:
    axes = ("x", "y") if "x" in points else ("lon", "lat")
    labels = [f"{a:.8g},{b:.8g}" for a, b in zip(*(points[n] for n in axes), strict=True)]
    names = {pattern["id"]: pattern["name"] for pattern in listed}
    rows: list[list[str]] = []
    waters, causes = [], []
    for index, label in enumerate(labels):
        watched_s = reply["watched_s"][index]
        if candidates := reply["points"][index]:
            rows += _rows(label, candidates, names)
        else:
            none = "(no moving traffic seen)" if watched_s else f"({NOT_WATCHED})"
            rows.append([label, none, "", "", "", "", ""])
        density = f"{reply['densities'][index]:.2f}"
        if watched_s and (cause := reply["margin_causes"][index]):
            density = ranges.span(reply["density_margins"][index])
            causes.append(cause)
        times = reply["last_watched"][index], *reply["last_watched_margins"][index]
        waters.append([label, *_water(density, watched_s, *times)])
    _ask.print_table(_HEADER, rows, "<<>>>>>")
    click.echo()
    _ask.print_table(_WATER_HEADER, waters, "<>><")
    _ask.explain_ranges(causes)


def _water(density: str, watched_s: float, *times: float | None) -> list[str]:
    """`times` are `last_watched` and its margin."""
    last_t, low, high = times
    if not watched_s or last_t is None or low is None or high is None:
        return [NOT_WATCHED, "", ""]
    when = f"{_ask.utc(last_t)} ({_health.age(max(time.time() - last_t, 0))} ago)"
    if high - low > _WIDE_S:
        when = f"between {_ask.utc(low)} and {_ask.utc(high)}"
    return [density, _health.age(watched_s), when]


def _rows(
    label: str, candidates: list[dict[str, Any]], names: dict[str, str | None]
) -> Iterator[list[str]]:
    common = candidates[:1] + [one for one in candidates[1:] if one["weight"] >= _RARE]
    for one in common:
        vx, vy, pattern = one["vx"], one["vy"], one["pattern"]
        vessel, mean = (_margins(vx, vy, one[name]) for name in ("cov", "mean_cov"))
        speed_kn = math.hypot(vx, vy) / KNOT_M_S
        known = vessel[1] <= _UNKNOWN_PAST_DEG and mean[0] <= speed_kn
        yield [
            label,
            f"{pattern} {names.get(pattern) or ''}".strip() if pattern else "(no pattern)",
            f"{one['weight']:.0%}",
            f"{speed_kn:.1f} kn",
            _ask.course(math.degrees(math.atan2(vx, vy))) if known else "unknown",
            *(_around(speed_kn, knots) + f" ±{turn}°" * known for knots, turn in (vessel, mean)),
        ]
    if rare := len(candidates) - len(common):
        yield [label, f"({rare} more)", f"<{_RARE:.0%} each", "", "", "", ""]


def _around(speed_kn: float, margin_kn: float) -> str:
    """No speed is under 0, so a margin that would reach there is given as a range."""
    return f"0 to {speed_kn + margin_kn:.1f} kn" if margin_kn > speed_kn else f"±{margin_kn:.1f} kn"


def _margins(vx: float, vy: float, cov: list[list[float]]) -> tuple[float, int]:
    """The 95% half-widths of speed, in knots, and of course. The map does the same."""
    heading = math.atan2(vy, vx)
    ahead = np.array([math.cos(heading), math.sin(heading)])
    along = ahead @ cov @ ahead
    speed, sideways = 1.96 * np.sqrt(np.maximum([along, np.trace(cov) - along], 0))
    turn = math.atan2(sideways, math.hypot(vx, vy))
    return float(speed) / KNOT_M_S, math.ceil(math.degrees(turn))
