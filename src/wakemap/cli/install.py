"""`wakemap install`: this machine as one craft or station, with its services."""

import os
import re
import shlex
import sqlite3
from functools import partial
from pathlib import Path

import click

from wakemap.admin import installing
from wakemap.admin.installing import Machine
from wakemap.admin.service_options import Options, by_name, own_hosts, words_of
from wakemap.cli import feed, node
from wakemap.cli._options import FILE
from wakemap.credentials import Bundle
from wakemap.errors import WakemapError
from wakemap.readers.live import LiveSource, is_live
from wakemap.readers.options import FileOptions

_USUAL_SOURCE = "udp://:10110"


def _given(option: str, text: str) -> list[str]:
    if re.search(r"""["'`$\\]""", text):
        raise click.BadParameter("it takes no quotes, $ or backslashes", param_hint=option)
    return text.split()


def _kept(machine: Machine, service: str, name: str) -> list[str]:
    try:
        return machine.words(service, name)
    except (OSError, ValueError) as error:
        raise WakemapError(f"cannot read {name} in {machine.file_of(service)}: {error}") from None


def _check(where: str, words: list[str], command: click.Command, root: Path) -> None:
    """Raises unless that command can start on these words, as a service on that card."""
    here = [re.sub(r"^(--[\w-]+=)?(/.*)", partial(_on_card, root), word) for word in words]
    try:
        given = command.make_context(where, here, help_option_names=[]).params
        for path in (its for its in given.values() if isinstance(its, Path)):
            path = "/" / path.relative_to(root) if path.is_relative_to(root) else path
            if not installing.is_in_sight(path):
                why = f"a service cannot see {path}; put it under /etc, and give its whole path"
                raise click.UsageError(why)
        if command is node.command:
            node.check(**given)
        elif given["fleet"] or given["craft"]:
            raise click.UsageError("the feeder sends to this craft; for others, give --api")
        elif is_live(words[0]):  # It checks the addresses, and opens nothing.
            LiveSource(words[0], FileOptions(), given["senders"], given["join_senders"])
    except click.UsageError as error:
        raise click.BadParameter(error.format_message(), param_hint=where) from None


def _on_card(root: Path, path: re.Match[str]) -> str:
    there = root / path[2].lstrip("/")
    return f"{path[1] or ''}{there}" if there.is_file() else path[0]


def _outdated(machine: Machine, bundle: Bundle, options: Options) -> dict[str, str]:
    """The settings that have the address of another craft, or this one's before it moved."""
    hosts = own_hosts(options, "".join(_kept(machine, "wakemap-feed", "WAKEMAP_API")))
    hosts = {name: host for name, host in hosts.items() if host != (bundle.host or "").lower()}
    if before := machine.installed():
        return {name: host for name, host in hosts.items() if host == (before.host or "").lower()}
    return hosts if machine.has_services() else {}


@click.command("install")
@click.argument("archive", metavar="[FILE.tar]", type=FILE, required=False)
@click.option(
    "--node",
    "options",
    metavar="'OPTIONS'",
    help="Of `wakemap node`, as one word. The others stay, unless it is empty.",
)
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
    machine = Machine(root)
    os.environ.pop("WAKEMAP_CA", None)  # The checks would read it, and no service does.
    bundle, files = installing.unpack(archive) if archive else (machine.installed(), {})
    if bundle is None or (backup and not archive):
        raise click.UsageError("give the FILE.tar that `wakemap pack` has written for this craft")
    name = installing.name_of(bundle)
    is_station = bundle.craft in bundle.open_roster(bundle.roster).stations
    has_feeder = machine.file_of("wakemap-feed").exists()
    if source is None and not (machine.has_services() or has_feeder):
        source = "none" if is_station else _USUAL_SOURCE
    has_feeder = has_feeder if source is None else source != "none"
    if has_feeder and source is None:
        fed = _kept(machine, "wakemap-feed", "WAKEMAP_SOURCE") or [_USUAL_SOURCE]
        fed += _kept(machine, "wakemap-feed", "WAKEMAP_OPTIONS")
        _check(str(machine.file_of("wakemap-feed")), fed, feed.command, machine.root)
    elif has_feeder:
        _check("--feed", fed := _given("--feed", source or ""), feed.command, machine.root)
        if is_station or not is_live(fed[0]):
            why = f"{name} is a station, which takes no batches"
            why = why if is_station else "give a live SOURCE first"
            raise click.BadParameter(why, param_hint="--feed")
    kept = {} if options == "" else by_name(_kept(machine, "wakemap", "WAKEMAP_OPTIONS"))
    outdated = _outdated(machine, bundle, kept)
    kept = {option: its for option, its in kept.items() if option not in outdated}
    words = words_of(kept | by_name(given := _given("--node", options or "")))
    where = " and ".join(["--node"] * bool(given) + [str(machine.file_of("wakemap"))] * bool(kept))
    _check(where, ["/etc/wakemap", "--data=/var/lib/wakemap", *words], node.command, machine.root)
    try:
        if archive:
            machine.take(archive, bundle, files, backup)
        if options is not None or outdated:
            machine.configure("wakemap", WAKEMAP_OPTIONS=shlex.join(words))
        if "WAKEMAP_API" in outdated:
            machine.configure("wakemap-feed", WAKEMAP_API=None)
        if not has_feeder:
            machine.file_of("wakemap-feed").unlink(missing_ok=True)
        elif source:
            machine.configure(
                "wakemap-feed", WAKEMAP_SOURCE=fed[0], WAKEMAP_OPTIONS=" ".join(fed[1:])
            )
        machine.start(bundle, has_feeder)
    except (OSError, sqlite3.Error) as error:
        raise WakemapError(f"cannot install {name}: {error}") from error
    for setting, host in outdated.items():
        click.echo(f"Dropped the earlier {setting}, since {host} is not the host of {name}.")
    if words:
        click.echo(f"Its options: {shlex.join(words)}")
    done = "starts with that card" if root else "is running. Its log: journalctl -u 'wakemap*'"
    click.echo(f"Installed {name}{' and its feeder' * has_feeder}. It {done}")
