"""From a caller's rows to the bodies of `/v1/forecast` and `/v1/match`."""

from collections.abc import Iterator
from typing import Any

import numpy as np

from wakemap.batch import Batch
from wakemap.client._arrays import Body, Table, names_of
from wakemap.tracks import MAX_VESSELS, Tracks


def bodies(rows: Any) -> Iterator[Body]:
    """One for each MAX_VESSELS vessels, with only those of their reports that a craft would use."""
    if (names := names_of(rows)) and not names & {"t", "track"}:
        count = np.size(rows[next(iter(names))])
        rows = {name: rows[name] for name in names} | {"t": np.zeros(count)}
    columns = Table.of(rows).columns
    columns.pop("seconds", None)  # A question's `seconds` are its times ahead.
    numbers: dict[int | str, int] = {}
    ids = columns.setdefault("track", np.arange(len(columns["t"]))).tolist()
    track = np.array([numbers.setdefault(each, len(numbers)) for each in ids], int)
    t, east, north, vx, vy = (
        columns[name] for name in ("t", "x", "y", "lon", "lat", "vx", "vy") if name in columns
    )
    tracks = Tracks(Batch(t, east, north, vx, vy, track))
    used = tracks.given_rows[tracks.before(tracks.last_rows)]
    for first in range(0, max(len(used), 1), MAX_VESSELS):
        some = list(dict.fromkeys(used[first : first + MAX_VESSELS].ravel().tolist()))
        yield {name: column[some] for name, column in columns.items()}
