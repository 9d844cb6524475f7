from pathlib import Path

import click

from wakemap.cli._options import FOLDER
from wakemap.credentials import write_private
from wakemap.errors import WakemapError
from wakemap.node.revocations import IMAGE
from wakemap.node.storage import database, store


@click.command("restored")
@click.argument("data", type=FOLDER)
def command(data: Path) -> None:
    """Mark a craft's data folder as put back from an image or a snapshot.

    Run it before the craft starts. The craft then catches up before it answers any read. It takes
    batches once two others, or `wakemap keys`, have told it of any discard since.
    """
    try:
        if not (data / database.NAME).exists():
            raise WakemapError(f"{data} holds no craft's data; give the folder of `node --data`")
        for mark in IMAGE, store.RESTORED:
            write_private(data / mark, b"")
    except OSError as error:
        raise WakemapError(f"cannot mark {data}: {error.strerror}") from error
    click.echo(f"Marked {data} as restored. Start its craft, or restart it if it runs.")
