"""What the model does where its input, or the size of a body, leaves it no way to be right."""

import numpy as np
import pytest
from model.test_stated import DISC, SCAN_S, scans, vessels, within
from passages import HOUR_S, START_T, Fleet
from regular_traffic import holds

from wakemap import model
from wakemap.batch import Disc
from wakemap.model.learn import stamps
from wakemap.model.publish import body as bodies


def test_a_piece_keeps_the_six_oldest_stamps_of_the_patterns_that_it_takes_in():
    given = [stamps.at(START_T + k) for k in range(bodies.MAX_TAG_BYTES)]
    assert stamps.split(stamps.inherit(*((stamp, True) for stamp in given))) == given[:6]


@pytest.mark.long
def test_water_beyond_where_all_rows_end_is_not_said_to_be_empty():
    """A lane that ends there gives the same rows as a range that is stated too long."""
    fleet = Fleet()
    for rows, t in scans():
        fleet.watch("craft", within(rows, Disc(DISC.x, DISC.y, 1500)), t, SCAN_S, DISC)
    x, y = [DISC.x] * 2, [DISC.y + 1000, DISC.y + 1850]
    near, far = fleet.map("all").density_margins(x, y, np.zeros(2)).each()
    assert near.high < 2 < far.high and far.cause == "unwatched"


def test_only_the_first_batch_after_a_boot_with_a_wrong_clock_is_misdated():
    """At one look, a clock that is slow gives what a fleet whose clocks were fast does."""
    fleet, right, errors_s = Fleet(), Fleet(), []
    for rows, t in scans(0.1):
        for craft in "abc":
            fleet.fold(craft, rows, arrived_t=t, age_s=0)
        if t > START_T + 200:
            fleet.fold("slow", rows - HOUR_S * np.eye(6)[0], arrived_t=t - HOUR_S, age_s=0)
            right.fold("slow", rows, arrived_t=t, age_s=0)
            errors_s.append(abs(model.sector(fleet.fine["slow"]).last_t - t))
    assert max(errors_s[1:]) < 120
    fleet.fine = {"slow": fleet.fine["slow"]}
    assert holds(fleet.map("all"), vessels(right))
