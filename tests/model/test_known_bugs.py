"""Counts, ids and patterns that the model still gets wrong."""

import numpy as np
import pytest
from model.test_present import TIDE_M_S, tide
from model.test_stated import DISC, SCAN_S, scans, within
from open_bugs import known, require
from passages import HOUR_S, START_T, Fleet

from wakemap import model
from wakemap.batch import Disc
from wakemap.model.learn import stamps
from wakemap.model.publish import body as bodies


@known("a piece has room for six stamps")
def test_a_piece_keeps_the_stamp_of_every_listed_pattern_that_it_takes_in():
    given = [stamps.at(START_T + k) for k in range(bodies.MAX_TAG_BYTES)]
    kept = stamps.split(stamps.inherit(*((stamp, True) for stamp in given)))
    require(len(kept) >= 6)
    assert kept == given


@pytest.mark.long
@known("gossip holds small changes back")
def test_a_young_tide_is_followed_as_closely_before_its_streams_settle():
    assert tide(200)[0].rmse_m_s < TIDE_M_S


@pytest.mark.long
def test_water_beyond_where_all_rows_end_is_not_said_to_be_empty():
    """A lane that ends there gives the same rows as a range that is stated too long."""
    fleet = Fleet()
    for rows, t in scans():
        fleet.watch("craft", within(rows, Disc(DISC.x, DISC.y, 1500)), t, SCAN_S, DISC)
    x, y = [DISC.x] * 2, [DISC.y + 1000, DISC.y + 1850]
    near, far = fleet.map("all").density_margins(x, y, np.zeros(2)).each()
    assert near.high < 2 < far.high and far.cause == "unwatched"


@known("a craft needs two looks at its neighbours")
def test_the_first_batch_after_a_boot_with_a_wrong_clock_is_dated_by_the_fleet():
    fleet, errors_s = Fleet(), []
    for rows, t in scans(0.1):
        for craft in "abc":
            fleet.fold(craft, rows, arrived_t=t, age_s=0)
        if t > START_T + 200:
            fleet.fold("slow", rows - HOUR_S * np.eye(6)[0], arrived_t=t - HOUR_S, age_s=0)
            errors_s.append(abs(model.sector(fleet.fine["slow"]).last_t - t))
    require(errors_s[-1] < 120)
    assert errors_s[0] < 120
