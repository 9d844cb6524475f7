from pathlib import Path

import click

from wakemap.admin.publish import changing
from wakemap.cli import _fleet


@click.command("discard")
@_fleet.folder
@click.argument("names", metavar="NAME...", nargs=-1, required=True)
@_fleet.apis
def command(folder: Path, names: tuple[str, ...], apis: tuple[str, ...]) -> None:
    """Take all that these craft have measured so far out of the map, for good.

    It stays counted, in `other`. They go on learning afresh, so mend the sensor first.
    """
    with changing(folder, apis) as authority:
        authority.discard(set(map(authority.find, names)))
    click.echo(f"Discarded what {', '.join(names)} measured so far. It now counts as `other`.")
