"""A file ends with its last row, whenever its sensor did."""

import numpy as np
import pytest
import shapely
from passages import Fleet, batch_of
from regular_traffic import departures, disc, gate, is_useful, observe, reports, route, seen

from wakemap import questions
from wakemap.lab.accuracy.shares import share_out
from wakemap.lab.accuracy.timetables import HOUR_S, MIDDLE, MONDAY_T

ZONE = shapely.box(MIDDLE.real - 500, MIDDLE.imag - 200, MIDDLE.real + 500, MIDDLE.imag + 200)


def test_a_log_whose_lane_closes_early_says_that_its_counts_are_of_the_time_of_its_rows():
    """A sensor is on for one hour or for five, and its last vessel leaves within the first."""
    lane = route(left_t := departures([-1, 0], 60)[:85])
    rows = reports(lane, route(departures([6])), every_s=10)
    short, long = (seen(rows, MONDAY_T + s, s, disc()) for s in (HOUR_S, 5 * HOUR_S))
    assert np.array_equal(short, long)
    stated = [observe(Fleet(), "craft", short, (0, hours), 1800).map("all") for hours in (1, 5)]
    assert gate(stated[1])["margins"].rightward[1] < gate(stated[0])["margins"].rightward[0]

    fleet = Fleet()
    for batch in share_out(batch_of(short), 1)[0]:
        fleet.add("craft", batch)
    crossed, inside = gate(filed := fleet.map("all")), questions.zone(filed, ZONE)
    first_t, last_t = short[[0, -1], 0]
    for answer in crossed, inside:
        assert answer["watched_s"] == pytest.approx(last_t - first_t, abs=30)
        assert answer["last_watched"] == pytest.approx(last_t, abs=2)
    an_hour = (left_t + 600 > first_t).sum() * HOUR_S / (last_t - first_t)
    assert is_useful(crossed["margins"].rightward, an_hour, most=2)
    assert is_useful(inside["margin"], an_hour * 200 / HOUR_S, most=2)


def test_water_that_nobody_watched_has_no_seconds():
    fleet = observe(Fleet(), "craft", reports(route(departures([0]))), (0, 1), 1800)
    assert gate(fleet.map("all"))["watched_s"] == pytest.approx(HOUR_S, abs=5)
    assert gate(fleet.map("all"), MIDDLE + 9000)["watched_s"] == 0
