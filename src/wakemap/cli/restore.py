"""`wakemap restore`: a data folder from a backup."""

import os
import sqlite3
from pathlib import Path

import click

from wakemap.admin.fleet_file import signing_key_beside
from wakemap.cli import _ask
from wakemap.cli._options import FILE, FOLDER
from wakemap.credentials import Bundle
from wakemap.errors import WakemapError
from wakemap.node.storage import backups


@click.command("restore")
@click.argument("file", type=FILE)
@click.option("--bundle", type=FOLDER, default="/etc/wakemap", help="That of the same craft.")
@click.option("--data", type=FOLDER, default="/var/lib/wakemap", help="It must have no data.")
def command(file: Path, bundle: Path, data: Path) -> None:
    """Make a stopped craft's data folder from a FILE of `wakemap backup`.

    The folder is marked as restored, so the craft catches up before it answers any read.
    """
    (own := Bundle.load(bundle)).check()
    try:
        about = backups.restore(file, own, data, signing_key_beside(bundle))
        if not os.geteuid():  # The craft runs as the owner of its bundle.
            owner = bundle.stat()
            for path in data, *data.iterdir():
                os.lchown(path, owner.st_uid, owner.st_gid)
    except (OSError, sqlite3.Error) as error:
        raise WakemapError(f"cannot restore to {data}: {error}") from error
    name = own.open_roster(own.roster).name(own.craft)
    click.echo(f"Restored {name} as of {_ask.utc(about.t)} UTC to {data}. Now start it.")
