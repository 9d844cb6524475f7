"""Options that describe a fleet."""

import re
from importlib import resources

import click

from wakemap.admin import shore
from wakemap.area import Area
from wakemap.cli._options import FILE, FOLDER, Command, count
from wakemap.errors import MissingExtra

_MAX_SIDE_KM = 400

folder = click.argument("folder", metavar="DIR", type=FOLDER)
apis = click.option(
    "--api",
    "apis",
    metavar="URL",
    multiple=True,
    help="A running craft to tell.  [default: those in DIR/running.json]",
)
stations = count("--shore", 0, 100, "How many shore stations, which take no batches.  [default: 0]")


def _zone_named(_: click.Context, __: click.Parameter, text: str | None) -> str | None:
    if text is None:
        return None
    known = resources.files("tzdata").joinpath("zones").read_text().split()
    zones = {name.lower(): name for name in known if name != "Factory"}
    if (given := text.strip().lower().replace(" ", "_")) in zones:
        return zones[given]
    if offset := re.fullmatch(r"(?:gmt|utc)?([+-])0?(\d+)(?::00)?", given.replace("_", "")):
        fixed = f"Etc/GMT{'-' if offset[1] == '+' else '+'}{offset[2]}"  # Their sign is inverted.
        if fixed in zones.values():
            raise click.BadParameter(
                f"{text!r} is no time zone; give an IANA name, such as Europe/London. If the clocks"
                f" there never change, UTC{offset[1]}{offset[2]} is named {fixed}, with that sign"
            )
    like = [zones[name] for name in zones if name.endswith(f"/{given}")] or ["Europe/London"]
    raise click.BadParameter(f"{text!r} is no time zone; give an IANA name, such as {min(like)}")


time_zone = click.option(
    "--time-zone",
    metavar="ZONE",
    callback=_zone_named,
    help="Whose civil days the past is kept by, such as Europe/London.  [default: UTC]",
)


def _pair(text: str, separator: str) -> tuple[float, float]:
    first, _, second = text.lower().partition(separator)
    return float(first), float(second or first if separator == "x" else second)


def area(size_km: str | None, centre: str | None) -> Area | None:
    """None if neither option was given."""
    if size_km is None and centre is None:
        return None
    default = Area()
    try:
        width, height = _pair(size_km or f"{default.width_m / 1e3}", "x")
        if not all(0.1 <= side <= _MAX_SIDE_KM for side in (width, height)):
            raise ValueError
    except ValueError:
        why = f"give W or WxH, each from 0.1 to {_MAX_SIDE_KM}"
        raise click.BadParameter(why, param_hint="--size-km") from None
    try:
        lon, lat = _pair(centre, ",") if centre else (default.lon, default.lat)
        if not (abs(lon) <= 180 and abs(lat) <= 85):
            raise ValueError
    except ValueError:
        why = "give LON,LAT in degrees, such as -74.03,40.64, within 85 degrees of the equator"
        raise click.BadParameter(why, param_hint="--centre") from None
    return Area(lon, lat, width * 1e3, height * 1e3)


def area_options(command: Command) -> Command:
    size = click.option("--size-km", metavar="W[xH]", help="The area's size.  [default: 40]")
    centre = click.option("--centre", "--center", metavar="LON,LAT", help="The area's centre.")
    return size(centre(command))


coastline = click.option(
    "--coastline",
    type=FILE,
    help="The fleet's land, as GeoJSON. It is drawn, and answers only where traffic was seen."
    "  [default: a rough shoreline, only drawn]",
)


def shoreline(area: Area) -> bytes | None:
    """It is only drawn, so a fleet is made without it too."""
    try:
        return shore.find(area)
    except MissingExtra as error:
        click.echo(f"This fleet's map will show no land, since {error}", err=True)
        return None
