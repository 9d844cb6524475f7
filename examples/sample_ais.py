"""Writes a week of AIS reports from an invented estuary, for `wakemap feed`.

    python examples/sample_ais.py week.csv today.csv

The second file has the eighth day's first two hours, in which one vessel lies stopped in a fairway.
"""

import csv
import sys
from datetime import UTC, datetime

import numpy as np

from wakemap.area import KNOT_M_S, Area
from wakemap.batch import Batch
from wakemap.lab.worlds.estuary import START_T, Estuary

END_T = START_T + 7 * 86_400


def write(path: str, rows: Batch) -> None:
    times = (f"{datetime.fromtimestamp(t, UTC):%Y-%m-%dT%H:%M:%S}" for t in rows.t)
    lon, lat = np.round(Area().to_lonlat(rows.x, rows.y), 5)
    knots = (np.hypot(rows.vx, rows.vy) / KNOT_M_S).round(1)
    course = (np.degrees(np.arctan2(rows.vx, rows.vy)).round(1) % 360).round(1)
    with open(path, "w", newline="") as file:
        table = csv.writer(file)
        table.writerow(["MMSI", "BaseDateTime", "LAT", "LON", "SOG", "COG"])
        table.writerows(zip(299_000_000 + rows.track, times, lat, lon, knots, course, strict=True))


def break_down(rows: Batch, week: Batch) -> None:
    """In the second hour, a vessel stops where many have passed, and few of them slowly."""

    def openness(row: int) -> float:
        near = week[np.hypot(week.x - rows.x[row], week.y - rows.y[row]) < 600]
        return len(near) / (1 + np.sum(np.hypot(near.vx, near.vy) < 4))

    at = max(np.flatnonzero(abs(rows.t - END_T - 4800) < 1200), key=openness)
    later = (rows.track == rows.track[at]) & (rows.t > rows.t[at])
    rows.x[later], rows.y[later], rows.vx[later], rows.vy[later] = rows.x[at], rows.y[at], 0, 0


if __name__ == "__main__":
    if len(sys.argv) != 3:
        sys.exit(__doc__)
    every = Estuary(7).reports(8)
    today = every[(every.t >= END_T) & (every.t < END_T + 7200)]
    break_down(today, week := every[every.t < END_T])
    write(sys.argv[1], week)
    write(sys.argv[2], today)
