"""Vessels on straight courses, as the tables that trackers write."""

import numpy as np
import pandas as pd
from readers.sentences import T

from wakemap.area import KNOT_M_S
from wakemap.readers import FileOptions, Skipped, TableOptions, nmea, read_file
from wakemap.readers.live_table import LiveTable
from wakemap.readers.tracks import DEGREE_M


def sailing(courses=(90,) * 6, knots=10.0, every_s=5, for_s=300, first_id=1, lon=120.0, lat=0.0):
    s, vessel = np.meshgrid(np.arange(0, for_s, every_s), range(len(courses)), indexing="ij")
    s, vessel = s.ravel(), vessel.ravel()
    course = np.array(courses)[vessel]
    at = (knots * KNOT_M_S * s * np.exp(1j * np.radians(90 - course)) + 70j * vessel) / DEGREE_M
    place = {"lon": lon + at.real, "lat": lat + at.imag}
    return pd.DataFrame(
        {"time": T + s, "track": first_id + vessel, **place, "sog": knots, "cog": course}
    )


def held(frame, for_s):
    fix = frame.groupby([frame.track, (frame.time - T) // for_s])[["lon", "lat"]]
    return frame.assign(**fix.transform("first"))


def as_file(folder, frame, **options):
    frame.to_csv(path := folder / "a.csv", index=False)
    return read_file(path, None, FileOptions(TableOptions(**options)))


def lines_of(frame):
    return frame.to_csv(index=False).splitlines()


def as_pipe(lines, skipped=None, at_once=1, **options):
    live, rows = LiveTable(TableOptions(**options), skipped or Skipped()), []
    for at in range(0, len(lines), at_once):
        if some := list(filter(live.claims, lines[at : at + at_once])):
            rows += live.rows(some)
    return nmea.to_reports(rows)
