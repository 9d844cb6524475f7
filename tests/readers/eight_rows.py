"""What the tests of real inputs share."""

import io
import sys
import time
from pathlib import Path

import numpy as np
import pandas as pd

from wakemap.area import Area

INPUTS = Path(__file__).parents[3] / "shared/inputs"
WAKEMAP = [sys.executable, "-m", "wakemap"]


def until(ready):
    deadline_s = time.monotonic() + 60
    while not ready():
        assert time.monotonic() < deadline_s
        time.sleep(0.01)


def assert_the_eight_rows(text, folder=""):
    got, expected = (
        pd.read_csv(table, parse_dates=["time"]).sort_values(["time", "cog_deg"], ignore_index=True)
        for table in (io.StringIO(text), INPUTS / folder / "expected.csv")
    )
    assert len(got) == 8
    assert (got.time - expected.time).abs().max().total_seconds() <= 1
    here = Area(5, 54)
    places = [np.array(here.to_xy(rows.lon, rows.lat)) for rows in (got, expected)]
    assert np.hypot(*(places[0] - places[1])).max() <= 15
    assert (got.sog_kn - expected.sog_kn).abs().max() <= 0.15
    assert (got.cog_deg - expected.cog_deg).abs().max() <= 1
    assert got.track.nunique() == 2 == len(set(zip(got.track, expected.track, strict=True)))
