"""`wakemap install`: this machine as one craft or station, with its services."""

import re
import sqlite3
from pathlib import Path
from typing import Any

import click

from wakemap.admin import installing
from wakemap.cli import feed, node
from wakemap.cli._options import FILE
from wakemap.errors import WakemapError
from wakemap.readers.live import LiveSource, is_live
from wakemap.readers.options import FileOptions

_USUAL_SOURCE = "udp://:10110"


def _checked(option: str, text: str, command: click.Command, *first: str) -> dict[str, Any]:
    """That command's parameters, if it takes these words as a service."""
    try:
        if re.search(r"""["'`$\\]""", text):
            raise click.UsageError("it takes no quotes, $ or backslashes")
        parsed = command.make_context(option, [*first, *text.split()], help_option_names=[])
        for path in (its for its in parsed.params.values() if isinstance(its, Path)):
            if not installing.is_in_sight(path):
                why = f"a service cannot see {path}; put it under /etc, and give its whole path"
                raise click.UsageError(why)
        if command is node.command:
            node.check(**parsed.params)
        elif parsed.params["fleet"] or parsed.params["craft"]:
            raise click.UsageError("the feeder sends to this craft; for others, give --api")
    except click.UsageError as error:
        raise click.BadParameter(error.format_message(), param_hint=option) from None
    return parsed.params


@click.command("install")
@click.argument("archive", metavar="[FILE.tar]", type=FILE, required=False)
@click.option("--node", "options", metavar="'OPTIONS'", help="Of `wakemap node`, as one word.")
@click.option(
    "--feed",
    "source",
    metavar="'SOURCE [OPTIONS]'",
    help=f"Those of `wakemap feed`, or `none` for no feeder.  [default: {_USUAL_SOURCE}]",
)
@click.option("--backup", type=FILE, help="Start from this file of `wakemap backup`.")
@click.option(
    "--root",
    type=click.Path(exists=True, file_okay=False, path_type=Path),
    help="Install onto a card that is mounted there, and start nothing.",
)
def command(
    archive: Path | None,
    options: str | None,
    source: str | None,
    backup: Path | None,
    root: Path | None,
) -> None:
    """Install and start a craft with its feeder, or a station, from a file of `wakemap pack`.

    It deletes that file. A craft that is installed keeps its data, and the settings that are not
    given. Without a file, it renews the services and restarts them, as an upgrade needs.
    """
    machine = installing.Machine(root)
    bundle, files = installing.unpack(archive) if archive else (machine.installed(), {})
    if bundle is None or (backup and not archive):
        raise click.UsageError("give the FILE.tar that `wakemap pack` has written for this craft")
    name = installing.name_of(bundle)
    is_station = bundle.craft in bundle.open_roster(bundle.roster).stations
    if source is None and not (machine.has_services() or machine.has_settings("wakemap-feed")):
        source = "none" if is_station else _USUAL_SOURCE
    words = [] if source in (None, "none") else (source or "").split()
    fed = {} if source in (None, "none") else _checked("--feed", source or "", feed.command)
    if words and (is_station or not is_live(words[0])):
        why = (
            f"{name} is a station, which takes no batches"
            if is_station
            else "give a live SOURCE first"
        )
        raise click.BadParameter(why, param_hint="--feed")
    if words:  # It checks the addresses, and opens nothing.
        LiveSource(words[0], FileOptions(), fed["senders"], fed["join_senders"])
    _checked("--node", options or "", node.command, "/etc/wakemap", "--data=/var/lib/wakemap")
    try:
        if archive:
            machine.take(archive, bundle, files, backup)
        if options is not None:
            machine.configure("wakemap", WAKEMAP_OPTIONS=" ".join(options.split()))
        if source == "none":
            machine.forget("wakemap-feed")
        elif words:
            machine.configure(
                "wakemap-feed", WAKEMAP_SOURCE=words[0], WAKEMAP_OPTIONS=" ".join(words[1:])
            )
        machine.start(bundle, has_feeder := machine.has_settings("wakemap-feed"))
    except (OSError, sqlite3.Error) as error:
        raise WakemapError(f"cannot install {name}: {error}") from error
    done = "starts with that card" if root else "is running. Its log: journalctl -u 'wakemap*'"
    click.echo(f"Installed {name}{' and its feeder' * has_feeder}. It {done}")
