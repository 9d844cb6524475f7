"""The options by which a command finds its craft, and the ways that answers are printed."""

import asyncio
import functools
import os
import re
from collections.abc import Iterable, Mapping, Sequence
from dataclasses import replace
from datetime import UTC, datetime, timedelta
from pathlib import Path
from typing import Any

import click
import msgspec
from dateutil import parser

from wakemap import client, ranges
from wakemap.batch import LATEST_T
from wakemap.cli import GIVEN_KEY
from wakemap.cli._options import FILE, FOLDER, Command, Decorator
from wakemap.client import Operator, Role
from wakemap.replies import Read

_WEEKDAYS = "monday", "tuesday", "wednesday", "thursday", "friday", "saturday", "sunday"


class Target(client.Target):
    def operator(self, patience_s: float = 3.0) -> Operator:
        """A session that gives up soon enough for someone waiting at a terminal."""
        return Operator(self.apis, self.key, ca=self.ca, patience_s=patience_s)


async def _preferring_stations(target: Target) -> Target:
    async with client.session(target.ca) as http:
        return await target.with_stations_first(http)


def _read_key(path: Path) -> str:
    return path.read_text(encoding="utf-8-sig", errors="replace").strip()


def options(role: Role, required: bool = True, sends: bool = True) -> Decorator:
    """Adds the options, and passes the command one `target`; None if optional and not given."""
    variable = f"WAKEMAP_{role.upper()}_KEY"
    declared = [
        click.option(
            "--fleet",
            type=FOLDER,
            metavar="DIR",
            help="The folder of a fleet that `wakemap up` runs. [env: WAKEMAP_FLEET]",
        ),
        click.option("--craft", metavar="NAME", help="Only this craft of the fleet."),
        click.option(
            "--api",
            multiple=True,
            metavar="URL",
            help="A craft's address, in place of --fleet. May be repeated. [env: WAKEMAP_API]",
        ),
        click.option("--key-file", type=FILE, help=f"A file with the {role} key."),
        click.option(
            "--key",
            help=f"The {role} key itself; other users can see it while the command starts. "
            f"[env: {variable}]",
        ),
        click.option(
            "--ca",
            type=FILE,
            envvar="WAKEMAP_CA",
            help="The fleet's CA certificate, for https. [env: WAKEMAP_CA]",
        ),
    ]

    def decorate(command: Command) -> Command:
        @functools.wraps(command)
        def resolved(
            *,
            fleet: Path | None,
            craft: str | None,
            api: Sequence[str],
            key_file: Path | None,
            key: str | None,
            ca: Path | None,
            **rest: Any,
        ) -> Any:
            if not (fleet or api):
                api = os.environ.get("WAKEMAP_API", "").split()
                if not api and (folder := os.environ.get("WAKEMAP_FLEET")):
                    fleet = Path(folder)
            reread = functools.partial(_read_key, key_file) if key_file else None
            key = reread() if reread else key or os.environ.get(GIVEN_KEY)
            if api and (fleet or craft):
                raise click.UsageError("give either --api, or --fleet with or without --craft")
            if fleet:
                found = Target.of_fleet(fleet, role, craft, sends)
                found = replace(found, key=key, reread_key=reread) if key else found
                found = replace(found, ca=ca or found.ca)
                if found.stations:
                    found = asyncio.run(_preferring_stations(found))
                return command(target=found, **rest)
            if not api:
                if required:
                    raise click.UsageError("say where the fleet is: --fleet DIR or --api URL")
                return command(target=None, **rest)
            if not (key := key or os.environ.get(variable)):
                raise click.UsageError(f"--api needs the {role} key: --key-file or {variable}")
            found = Target({url: url for url in api}, key, ca, reread_key=reread)
            return command(target=found, **rest)

        for option in reversed(declared):
            resolved = option(resolved)
        return resolved

    return decorate


json_option = click.option("--json", "as_json", is_flag=True, help="Print JSON, in SI units.")


def _moment(text: str) -> datetime:
    """ISO 8601. The date may also be as "5 Jan 2026", or a weekday, which means the latest."""
    text = re.sub(r"^\d\d? [A-Za-z]+ \d{4}", lambda date: str(parser.parse(date[0]).date()), text)
    if re.search(r"[.,]", re.sub(r"\d\d(:?)\d\d\1\d\d[.,]", "", text)):
        raise ValueError("Python would take 20.45 for 20:00:00.45")
    day, _, clock = text.strip().partition(" ")
    if len(day) < 3 or not (named := [d for d in _WEEKDAYS if d.startswith(day.lower())]):
        moment = datetime.fromisoformat(text.strip())
        return moment.replace(tzinfo=moment.tzinfo or UTC)
    now = datetime.now(UTC)
    clock = re.sub(r"^(?=\d:)", "0", clock.strip())
    moment = _moment(f"{now.date()} {clock}")
    moment += timedelta(days=_WEEKDAYS.index(named[0]) - now.weekday())
    return now - (now - moment) % timedelta(weeks=1)


def unix_seconds(_: click.Context, __: click.Parameter, text: str | None) -> float | None:
    if text is None:
        return None
    if re.fullmatch(r"\d{9,}(\.\d*)?", text):
        if float(text) > LATEST_T:
            raise click.BadParameter("that is past the year 2100; give Unix seconds")
        return float(text)
    if span := re.search(r" (\d\d?):(\d\d) ?- ?(\d\d?):(\d\d)$", text.strip()):
        clocks = list(map(int, span.groups()))
        if clocks[:2] < clocks[2:]:
            raise click.BadParameter(
                "that looks like a span; give one time, such as its middle. "
                f"If it is an offset from UTC, write -{clocks[2]:02}{span[4]}"
            )
    try:
        return _moment(text).timestamp()
    except ValueError:
        raise click.BadParameter(
            'write "2026-01-05 08:00", "Monday 08:00+01:00" or Unix seconds'
        ) from None


def time_options(command: Command) -> Command:
    """Adds `--period` and `--at`."""

    @click.option(
        "--period",
        type=click.Choice(["present", "all"]),
        help="The traffic that runs now, or all that was ever counted. [default: present]",
    )
    @click.option(
        "--at",
        metavar="TIME",
        callback=unix_seconds,
        help="The traffic that is usual at this time of the day and week: a date, such as "
        '"Monday 08:00", in UTC unless it has an offset, or Unix seconds.',
    )
    @functools.wraps(command)
    def checked(*, period: str | None, at: float | None, **rest: Any) -> Any:
        if period and at is not None:
            raise click.UsageError("give --at or --period, not both")
        return command(period=period or "present", at=at, **rest)

    return checked


def version_of(reply: Mapping[str, Any]) -> dict[str, Any]:
    """The fields by which every read says what it reflects."""
    return {name: reply[name] for name in Read.__struct_fields__ if name in reply}


def to_json(reply: Any) -> str:
    return msgspec.json.format(msgspec.json.encode(reply)).decode()


def print_json(reply: Any) -> None:
    click.echo(to_json(reply))


def print_table(header: Sequence[str], rows: Iterable[Sequence[str]], align: str) -> None:
    """Plain columns, each `<` or `>` in `align`. Nothing is cut or wrapped, so it can be piped."""
    lines = [header, *rows]
    widths = [max(len(line[i]) for line in lines) for i in range(len(header))]
    for line in lines:
        cells = (f"{cell:{a}{w}}" for cell, a, w in zip(line, align, widths, strict=True))
        click.secho("  ".join(cells).rstrip(), bold=line is header or None)


def explain_ranges(causes: Iterable[str | None]) -> None:
    for line in ranges.advice(causes):
        click.echo(line)


def say_when(at: float | None) -> None:
    if at is not None:
        click.echo(f"As is usual on a {datetime.fromtimestamp(at, UTC):%A at %H:%M} UTC.")


def course(degrees: float) -> str:
    return f"{round(degrees) % 360:03d}°T"


def utc(t: float) -> str:
    try:
        return f"{datetime.fromtimestamp(t, UTC):%Y-%m-%d %H:%M:%S}"
    except (ValueError, OverflowError, OSError):
        return f"{t:g} s"  # A sensor may give any finite time.
