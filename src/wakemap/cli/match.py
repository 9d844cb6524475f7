"""`wakemap match`: the oddest voyages of a file."""

from pathlib import Path
from typing import Any

import click
import numpy as np

from wakemap.cli import _ask, _health, _places, _reading
from wakemap.cli._options import FILE, Number
from wakemap.client._operator import with_period
from wakemap.readers import FileOptions
from wakemap.tracks import MAX_VESSELS, REPORTS, Tracks, columns

_HEADER = "Rarity", "Track", "UTC", "Position", "Pattern", "Reason"


@click.command()
@click.argument("file", type=FILE)
@click.option(
    "--rarity",
    type=Number(0, 1),
    default=0.01,
    help="About the share of ordinary voyages that may be listed too.",
)
@_ask.options("operator")
@_ask.time_options
@_ask.json_option
@_reading.options
def command(
    file: Path, rarity: float, target: _ask.Target, as_json: bool, options: FileOptions, **when: Any
) -> None:
    """List the voyages of a file that the map finds odd, the rarest first.

    Each is listed once, at its oddest report. The list only says where to look first: in a real
    harbour it misses most faults.
    """
    oddest: dict[int, dict[str, Any]] = {}

    def rare(reply: dict[str, Any]) -> dict[str, Any]:
        return reply | {"vessels": [each for each in reply["vessels"] if each["rarity"] <= rarity]}

    with target.operator() as operator:
        area = _places.area_of(operator)
        reports, names = _reading.vessels(file, area, options)
        tracks = Tracks(reports)
        ids = [names.get(track, track) for track in tracks.ids]
        rows = np.flatnonzero((voyage := tracks.voyages()) >= 0)
        replies = operator.read_one_map(
            with_period("/v1/match", **when),
            np.split(rows, range(MAX_VESSELS, len(rows), MAX_VESSELS)),
            body=lambda some: columns(tracks.up_to(some)) | {"track": some.repeat(REPORTS)},
            kept=rare,
        )
        for reply in replies:
            for found in reply["vessels"]:
                row = found["track"]
                if found["rarity"] <= oddest.get(voyage[row], {"rarity": rarity})["rarity"]:
                    t, x, y = tracks.table[row, :3].tolist()
                    lon, lat = np.round(area.to_lonlat(x, y), 6).tolist()
                    own = {"track": ids[tracks.vessel[row]], "t": t, "lon": lon, "lat": lat}
                    oddest[voyage[row]] = found | own
        listed = sorted(oddest.values(), key=lambda each: each["rarity"])
        if as_json:
            _ask.print_json(
                {"voyages": len(set(voyage[rows])), "odd": listed} | _ask.version_of(replies[-1])
            )
        else:
            _ask.print_table(_HEADER, map(_row, listed), "><<><<")
            click.echo(f"\n{len(listed):,} of {len(set(voyage[rows])):,} voyages.")
        _health.add_doubts(operator, as_json)


def _row(odd: dict[str, Any]) -> list[str]:
    where = _ask.utc(odd["t"]), f"{odd['lon']:.5f},{odd['lat']:.5f}"
    pattern = odd["patterns"][0]["pattern"] or "(none)"
    return [f"{odd['rarity']:.2g}", str(odd["track"]), *where, pattern, odd["text"] or ""]
