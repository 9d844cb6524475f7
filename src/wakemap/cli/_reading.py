"""The options by which a command reads a file of reports."""

import functools
from collections.abc import Sequence
from dataclasses import fields, replace
from datetime import UTC, datetime
from pathlib import Path
from typing import Any

import click
import numpy as np

from wakemap.area import Area
from wakemap.batch import Batch
from wakemap.cli._options import Command, Pair
from wakemap.readers import FileOptions, TableOptions, ais, read_file, table
from wakemap.readers.motion import SPEED_UNITS_M_S
from wakemap.tracks import REST_M_S


def _columns(_ctx: Any, _param: Any, pairs: Sequence[str]) -> dict[str, str]:
    split = [pair.partition("=") for pair in pairs]
    if not all(field and name for field, _, name in split):
        raise click.BadParameter("write FIELD=NAME, such as lat=Breite")
    return {field.strip().lower(): name.strip() for field, _, name in split}


def _time_format(_ctx: Any, _param: Any, form: str | None) -> str | None:
    if form is not None and "%" not in form and form not in table.TIME_FORMATS:
        raise click.BadParameter(f"give {', '.join(table.TIME_FORMATS)} or a strptime pattern")
    return form


def _start_time(_ctx: Any, _param: Any, text: str | None) -> float | None:
    if text is None:
        return None
    try:
        moment = datetime.fromisoformat(text)
    except ValueError:
        raise click.BadParameter("write it as 2024-01-31T12:00:00Z") from None
    return moment.replace(tzinfo=moment.tzinfo or UTC).timestamp()


def _place(_ctx: Any, _param: Any, place: tuple[float, float] | None) -> Any:
    if place is not None and not ais.is_position(*place):
        raise click.BadParameter("that is no place on Earth; the longitude comes first")
    return place


def options(command: Command) -> Command:
    """Adds them, and passes the command one `options`."""

    @click.option(
        "--column",
        "columns",
        multiple=True,
        metavar="FIELD=NAME",
        callback=_columns,
        help=f"The table's column for a field: {', '.join(table.FIELDS)}. May be repeated.",
    )
    @click.option(
        "--time-format",
        metavar="FORMAT",
        callback=_time_format,
        help=f"{', '.join(table.TIME_FORMATS)}, or a strptime pattern.",
    )
    @click.option(
        "--speed-unit",
        type=click.Choice(list(SPEED_UNITS_M_S)),
        help="Of a table's or an autopilot's speeds.",
    )
    @click.option(
        "--raw-ais", is_flag=True, help="The table is in 1/600,000 degree, and in tenths."
    )
    @click.option(
        "--ais/--no-ais",
        default=None,
        help="Whether a table's rows are AIS reports. By default, they are if they have MMSIs.",
    )
    @click.option(
        "--positions-only", is_flag=True, help="Work a table's velocities out from its tracks."
    )
    @click.option(
        "--negative-course",
        type=click.Choice(table.NEGATIVE_COURSES),
        help="Add 409.6 as in AIS exports, add 360, or skip the row.",
    )
    @click.option(
        "--start-time", metavar="UTC", callback=_start_time, help="When a log without times began."
    )
    @click.option(
        "--radar-at",
        type=Pair(),
        metavar="LON,LAT",
        callback=_place,
        help="Where a radar stands that does not move.",
    )
    @click.option(
        "--radar-reference",
        type=click.Choice(["true", "relative"]),
        help="Of a radar's bearings and courses, where it does not say.",
    )
    @click.option(
        "--mavlink-system",
        type=click.IntRange(1, 255),
        metavar="ID",
        help="The craft's, on a link that carries several vehicles.",
    )
    @functools.wraps(command)
    def gathered(*, start_time: Any, radar_at: Any, radar_reference: Any, **rest: Any) -> Any:
        own = {each.name: rest.pop(each.name) for each in fields(TableOptions) if each.name in rest}
        given = FileOptions(TableOptions(**own), start_time, radar_at, radar_reference)
        given = replace(given, mavlink_system=rest.pop("mavlink_system"))
        return command(options=given, **rest)

    return gathered


def vessels(path: Path, area: Area, given: FileOptions) -> tuple[Batch, dict[Any, Any]]:
    """A file's rows, and what it calls those tracks that have other numbers here. A vessel keeps
    its MMSI as its track, also past a jump."""
    asked = replace(given.table, rest_m_s=REST_M_S, is_counted=False)
    reading = read_file(path, area, replace(given, table=asked))
    for note in reading.skipped.notes.values():
        click.echo(note, err=True)
    if skipped := reading.skipped.lines():
        click.echo("\n".join(["Skipped:", *skipped]), err=True)
    rows, mmsi, names = reading.reports.in_area(area), reading.reports.mmsis(), reading.names()
    if rows.track is not None:
        rows = replace(rows, track=np.where(mmsi, mmsi, rows.track))
    return rows, names | {track: names.get(its, its) for track, its in reading.unbroken.items()}
