from pathlib import Path

import click

from wakemap.admin.authority import Authority
from wakemap.admin.publish import changing
from wakemap.cli import _fleet
from wakemap.client import ClientError, Operator
from wakemap.errors import WakemapError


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
            for each in _meant(authority, apis, pattern, remove):
                authority.name_pattern(each, name)
    lines = [f"{id_}  {text}" for id_, text in authority.roster().pattern_names.items()]
    click.echo("\n".join(lines) or "No pattern has a name.")


def _meant(authority: Authority, apis: tuple[str, ...], given: str, remove: bool) -> list[str]:
    """The ids to change. A name stays under the id that it was given to, whatever that merges into.
    With no craft running, nothing can be checked."""
    urls = apis or [craft.api for craft in authority.listed_craft()]
    if not urls:
        return [given]
    with Operator(urls, authority.key("operator"), ca=authority.ca, patience_s=3) as operator:

        def shown(id_: str) -> str | None:
            try:
                return str(operator.pattern(id_, "all")["pattern"]["id"])
            except ClientError as error:
                if error.status != 404:
                    raise
                return None

        found = shown(given)
        named = [id_ for id_ in authority.roster().pattern_names if found and shown(id_) == found]
    if remove:
        return named or [given]
    if found is None:
        raise WakemapError(f"no pattern has the id {given!r}; `wakemap patterns` lists them")
    return [given] if given == found else [given, *named]  # Another's name would hide an alias's.
