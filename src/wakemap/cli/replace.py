"""`wakemap replace`: a new identity for a craft whose data is lost. See journal/lost-cards.md."""

import os
from pathlib import Path

import click

from wakemap.admin import replacing
from wakemap.admin.authority import Authority
from wakemap.admin.publish import changing
from wakemap.cli import _fleet
from wakemap.errors import WakemapError
from wakemap.release import Release


@click.command("replace")
@_fleet.folder
@click.argument("old", metavar="NAME")
@click.argument("archive", metavar="FILE.tar", type=click.Path(dir_okay=False, path_type=Path))
@click.option("--name", help="The new craft's name.  [default: the next craft-NNN]")
@_fleet.apis
def command(folder: Path, old: str, archive: Path, name: str | None, apis: tuple[str, ...]) -> None:
    """Put a new craft in the place of one that has lost its card, or has sunk.

    The new one has the same host, and answers reads without waiting for craft that are off. The
    old one is retired and shut out, and its batches stay counted. Then install FILE.tar.
    """
    if archive.exists() or not os.access(archive.parent, os.W_OK):
        raise WakemapError(f"{archive} exists, or its folder cannot be written; choose another")
    release = click.get_current_context().ensure_object(Release)
    with changing(folder, apis, release=release) as authority:
        lost = authority.find(old)
        authority.refuse_trial("replace")
        replacing.begin(authority, lost, name, archive)
        if authority.reached and lost not in authority.silent:
            click.echo(f"{old} was heard lately, so it gets up to 10 s to hand over.")
    for finished in replacing.finish(folder, apis, release):
        click.echo(advice(authority, finished))


def advice(authority: Authority, done: replacing.Replacement) -> str:
    return (
        f"{done.new} replaces {authority.name(done.old)}. Move {done.archive} there by a private"
        f" route, keep no copy, and run: wakemap install {Path(done.archive).name}\n"
        "Sensors with the old craft's key need the new one's. Hand out the new ca.pem, browser.pem"
        " and java.p12."
    )
