from pathlib import Path

import click

from wakemap.admin.authority import Authority
from wakemap.admin.coastline import read as read_coastline
from wakemap.area import Area
from wakemap.cli import _fleet
from wakemap.cli._options import count
from wakemap.credentials import PEER_PORT


@click.command("init")
@_fleet.folder
@click.option("--craft", type=int, help="How many craft.  [default: one for each host, or 3]")
@click.option(
    "--hosts", metavar="A,B,...", help="The host of each craft, and then of each station."
)
@_fleet.stations
@count("--peer-port", 1, 65535, "The UDP port of direct links between craft.", default=PEER_PORT)
@_fleet.area_options
@_fleet.coastline
@_fleet.time_zone
def command(
    folder: Path,
    craft: int | None,
    hosts: str | None,
    shore: int | None,
    peer_port: int,
    size_km: str | None,
    centre: str | None,
    coastline: Path | None,
    time_zone: str | None,
) -> None:
    """Make a fleet: its area, its credentials, and one bundle for each craft."""
    listed = hosts.replace(",", " ").split() if hosts else []
    shore = shore or 0
    craft = (len(listed) - shore if listed else 3) if craft is None else craft
    area = _fleet.area(size_km, centre) or Area()
    land = read_coastline(coastline, area) or _fleet.shoreline(area)
    Authority.create(folder, craft, area, listed, land, peer_port, shore, time_zone)
    click.echo(
        f"Made a fleet of {craft} craft{f' and {shore} ashore' * bool(shore)} in {folder}.\n"
        f"On this machine: wakemap up {folder}\n"
        f"Elsewhere: wakemap pack {folder} NAME NAME.tar, and on NAME: wakemap install NAME.tar\n"
        "docs/deployment.md has the steps."
    )
