"""`wakemap places`: names the fleet's gates and zones."""

from pathlib import Path

import click

from wakemap import places
from wakemap.admin.publish import changing
from wakemap.cli import _ask, _fleet, _places
from wakemap.cli._options import FILE
from wakemap.release import Release


@click.command()
@_fleet.folder
@click.argument("file", metavar="[FILE.geojson]", type=FILE, required=False)
@click.option("--json", "as_json", is_flag=True, help="Print them as GeoJSON.")
@_fleet.apis
@click.pass_obj
def command(
    release: Release | None, folder: Path, file: Path | None, as_json: bool, apis: tuple[str, ...]
) -> None:
    """Name the fleet's gates (lines) and zones (polygons), and list them.

    The file's features replace all places, each under its property `name`.
    """
    given = places.load(file) if file else None
    with changing(folder, apis, release=release) as authority:
        if given is not None:
            authority.set_places(given)
    named = places.of_roster(authority.roster())
    click.echo(_ask.to_json(places.geojson(named)) if as_json else _places.listed(named))
