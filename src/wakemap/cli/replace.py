"""`wakemap replace`: a new identity for a craft whose data is lost. See journal/lost-cards.md."""

import os
from pathlib import Path

import click

from wakemap.admin import packing
from wakemap.admin.authority import Authority
from wakemap.admin.publish import changing
from wakemap.cli import _fleet
from wakemap.errors import WakemapError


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
    with changing(folder, apis) as authority:
        lost = authority.find(old)
        authority.refuse_trial("replace")
        if authority.is_station(lost):
            raise WakemapError(f"{old} is a station, which waits for nobody; pack and install it")
        if lost not in authority.serving():
            raise WakemapError(
                f"{old} is retired. If that was a `replace` which was cut short, finish it with"
                " `wakemap retire --stolen`, and `wakemap pack` of the new craft"
            )
        new = authority.add(name, authority.host(lost))
        authority.retire(lost)
        authority.provision(new)
        if authority.reached and lost not in authority.silent:
            click.echo(f"{old} was heard lately, so it gets up to 10 s to hand over.")
    if lost in authority.roster().handing_over:  # One that runs has handed over by now.
        with changing(folder, apis) as authority:
            authority.shut_out({lost})
    with Authority.editing(folder) as authority:
        packing.pack(authority, new, archive)
    click.echo(
        f"{authority.name(new)} replaces {old}. Move {archive} there by a private route, keep no"
        f" copy, and run: wakemap install {archive.name}\n"
        "Sensors with the old craft's key need the new one's. Hand out the new ca.pem, browser.pem"
        " and java.p12."
    )
