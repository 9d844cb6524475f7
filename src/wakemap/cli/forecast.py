"""`wakemap forecast`: where a vessel will be."""

import math
from collections.abc import Iterator, Sequence
from pathlib import Path
from typing import Any

import click
import numpy as np
from msgspec.structs import replace

from wakemap import replies
from wakemap.cli import _ask, _health, _places, _reading
from wakemap.cli._options import FILE, Number
from wakemap.readers import FileOptions
from wakemap.tracks import FARTHEST_S, REST_M_S, SECONDS, Tracks, speeds

_HEADER, _ALIGNED = ("Minutes", "Way", "Chance", "Position", "Within (90%)"), "><>>>"
_WAYS = {"map": "with the traffic", "straight": "straight on", "other": "any other"}
_RARE = 0.05
_DEVIATIONS_90 = math.sqrt(2 * math.log(10))


@_places.command("[LON,LAT]")
@click.option("--knots", type=Number(0, 100), help="The vessel's speed.")
@click.option("--course", type=Number(0, 360), help="Its course, in degrees true.")
@click.option("--file", type=FILE, help="In their place: each vessel's last reports in this file.")
@click.option(
    "--minutes",
    type=Number(0, FARTHEST_S / 60, min_open=True),
    multiple=True,
    default=[each // 60 for each in SECONDS],
    help="After its last report. May be repeated.",
)
@_ask.options("operator")
@_ask.time_options
@_ask.json_option
@_reading.options
def command(
    places: dict[str, list[float]],
    knots: float | None,
    course: float | None,
    file: Path | None,
    minutes: Sequence[float],
    target: _ask.Target,
    as_json: bool,
    options: FileOptions,
    **when: Any,
) -> None:
    """Show where a vessel will be: the best guess, and each way with a chance of 5% or more.

    \b
    wakemap forecast -74.03,40.67 --knots 12 --course 20 --fleet DIR
    wakemap forecast --file last-hour.csv --minutes 15 --fleet DIR
    """
    said = len(places["lon"]), knots is not None, course is not None
    if said != ((0, 0, 0) if file else (1, 1, 1)):
        raise click.UsageError("give one LON,LAT with --knots and --course, or else --file")
    with target.operator() as operator:
        if file:
            reports, names = _reading.vessels(file, _places.area_of(operator), options)
            rows = reports.columns()
        else:
            _places.warn_if_swapped(operator, **places)
            rows = {"speed_kn": [knots], "course": [course], **places}
        reply = operator.forecast(rows, 60 * np.unique(minutes), **when)
        if file:
            named = [replace(its, track=names.get(its.track, its.track)) for its in reply.vessels]
            reply = replace(reply, vessels=named)
        if as_json:
            _ask.print_json(reply)
        else:
            if file:
                _print_tracks(reply, Tracks(reports))
            else:
                _ask.print_table(_HEADER, _rows(reply.vessels[0], reply.seconds), _ALIGNED)
            _ask.say_when(when["at"])
        _health.add_doubts(operator, as_json)


def _print_tracks(reply: replies.Forecasts, tracks: Tracks) -> None:
    """Those under way, the last heard first."""
    last = tracks.table[tracks.last_rows]
    moving = [at for at in (-last[:, 0]).argsort(kind="stable") if speeds(last[at]) >= REST_M_S]
    rows = (
        [str(reply.vessels[at].track), _ask.utc(last[at, 0]), *row]
        for at in moving
        for row in _rows(reply.vessels[at], reply.seconds)
    )
    _ask.print_table(("Track", "Last report, UTC", *_HEADER), rows, "<<" + _ALIGNED)
    if resting := len(last) - len(moving):
        click.echo(f"\nAt rest, and expected to stay: {resting:,} of {len(last):,} vessels.")


def _rows(vessel: replies.Forecast, times_s: Sequence[float]) -> Iterator[list[str]]:
    def position(its: replies.Places) -> str:
        return f"{its.lon[at]:.5f},{its.lat[at]:.5f}"

    for at, seconds in enumerate(times_s):
        yield [minutes := f"{seconds / 60:g}", "best guess", "", position(vessel), ""]
        for path in (path for path in vessel.paths if path.weight >= _RARE):
            margin = f"{_DEVIATIONS_90 * np.linalg.eigvalsh(path.cov[at])[-1] ** 0.5:,.0f} m"
            yield [minutes, f"  {_WAYS[path.kind]}", f"{path.weight:.0%}", position(path), margin]
