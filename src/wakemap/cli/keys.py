from pathlib import Path

import click

from wakemap.admin.authority import KEY_KINDS
from wakemap.admin.publish import changing
from wakemap.cli import _fleet


@click.command("keys")
@_fleet.folder
@click.option("--new", type=click.Choice(KEY_KINDS), help="Make a key. Older ones still work.")
@click.option("--drop-old", type=click.Choice(KEY_KINDS), help="Revoke all but the newest key.")
@_fleet.apis
def command(folder: Path, new: str | None, drop_old: str | None, apis: tuple[str, ...]) -> None:
    """Change the API keys, without restarting a craft.

    With no option, it brings DIR and the fleet up to date with each other.
    """
    with changing(folder, apis) as authority:
        if new:
            authority.add_key(new)
        if drop_old:
            authority.drop_old_keys(drop_old)
    for kind in KEY_KINDS:
        count = authority.count_keys(kind)
        click.echo(f"{kind} keys that work: {count}; the newest is in {folder / kind}.key")
