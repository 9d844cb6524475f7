"""`wakemap gaps`: the water that most needs a look."""

import time
from datetime import UTC, datetime
from typing import Any

import click
import numpy as np

from wakemap import gis
from wakemap.area import Area
from wakemap.cli import _ask, _health, _places
from wakemap.cli._counts import figure
from wakemap.client import Densities

_SQUARES, _CELLS = 40, 4
"""Across the area, and across each of those squares."""
_FEWEST_VESSELS = 0.001


def ranked(area: Area, water: Densities, now_t: float) -> list[dict[str, Any]]:
    """A feature for each square with traffic, by the vessel-hours that have gone unseen there."""
    cell_km2 = area.width_m * area.height_m / 1e6 / water.density.size
    vessels = np.nan_to_num(water.density) * cell_km2
    unseen = vessels * np.nan_to_num(now_t - water.last_watched).clip(0) / 3600
    shape = _SQUARES, _CELLS, _SQUARES, _CELLS
    vessels, unseen = (its.reshape(shape).sum(axis=(1, 3)) for its in (vessels, unseen))
    lon, lat = gis.centres(gis.bounds(area), _SQUARES, _SQUARES)
    ring = np.array([(-1, -1), (1, -1), (1, 1), (-1, 1), (-1, -1)]) / 2
    ring *= lon[1] - lon[0], lat[1] - lat[0]
    squares = map(tuple, np.argwhere(vessels >= _FEWEST_VESSELS))
    features = []
    for rank, at in enumerate(sorted(squares, key=lambda at: (-unseen[at], -vessels[at])), 1):
        centre = gis.unwrap(lon[at[1]], 0), lat[at[0]]
        age_s = round(3600 * unseen[at] / vessels[at])
        properties = {
            "rank": rank,
            "lon": round(centre[0].item(), 5),
            "lat": round(centre[1].item(), 5),
        }
        properties |= {"vessels": round(vessels.item(at), 4), "unwatched_s": age_s}
        properties["unseen_vessel_hours"] = round(unseen.item(at), 4)
        geometry = {"type": "Polygon", "coordinates": [(ring + centre).round(6).tolist()]}
        features.append({"type": "Feature", "geometry": geometry, "properties": properties})
    return features


@click.command()
@_ask.options("operator")
@click.option("--top", type=click.IntRange(1), default=10, help="How many squares.")
@click.option("--json", "--geojson", "as_json", is_flag=True, help="Print them as GeoJSON.")
def command(target: _ask.Target, top: int, as_json: bool) -> None:
    """Rank the water that most needs a look: its usual traffic, times how long it is unwatched."""
    across = _SQUARES * _CELLS
    with target.operator() as operator:
        area = _places.area_of(operator)
        reply = operator.read(f"/v1/density?period=all&columns={across}&rows={across}")
    water = Densities.of((across, across), [reply])
    now_t = min(np.nanmax(water.last_watched, initial=0).item(), time.time())
    features = ranked(area, water, now_t)[:top]
    if as_json:
        as_of = datetime.fromtimestamp(round(now_t), UTC) if now_t else None
        return _ask.print_json({"type": "FeatureCollection", "as_of": as_of, "features": features})
    if features:
        rows = [
            (
                f"{its['lon']:.4f},{its['lat']:.4f}",
                figure(its["vessels"]),
                _health.age(its["unwatched_s"]),
                figure(its["unseen_vessel_hours"]),
            )
            for its in (feature["properties"] for feature in features)
        ]
        header = "Square's centre", "Usual vessels", "Unwatched for", "Vessel-hours unseen"
        _ask.print_table(header, rows, "<>>>")
        click.echo(f"Ages count back from {_ask.utc(now_t)} UTC, when any water was last watched.")
    else:
        click.echo("No traffic is known yet.")
    if (never := (water.watched_s == 0).mean()) >= 0.005:
        click.echo(f"{never:.0%} of the area, with any land, was never watched, and is not ranked.")
    return None
