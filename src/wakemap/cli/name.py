from pathlib import Path

import click

from wakemap.admin.publish import changing
from wakemap.cli import _fleet


@click.command("name")
@_fleet.folder
@click.argument("pattern", metavar="[ID]", required=False)
@click.argument("name", required=False)
@click.option("--remove", is_flag=True, help="Take the pattern's name away.")
@_fleet.apis
def command(
    folder: Path, pattern: str | None, name: str | None, remove: bool, apis: tuple[str, ...]
) -> None:
    """Name a pattern for the whole fleet, and list the names. `wakemap patterns` has the ids."""
    if (name is not None) + remove != (pattern is not None):
        raise click.UsageError("give ID and NAME, or ID and --remove, or neither to list the names")
    with changing(folder, apis) as authority:
        if pattern is not None:
            authority.name_pattern(pattern, name)
    lines = [f"{id_}  {text}" for id_, text in authority.roster().pattern_names.items()]
    click.echo("\n".join(lines) or "No pattern has a name.")
