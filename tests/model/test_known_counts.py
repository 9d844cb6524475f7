"""Counts and scores that still miss their aims. See journal/counts-that-stay-wrong.md."""

import pytest
from model.test_repeats import sensed
from open_bugs import require
from passages import Fleet, batch_of
from regular_traffic import at, departures, disc, ends, gate, observe, reports, route, seen, vessels

from wakemap.lab.accuracy.holdout import share_out
from wakemap.lab.accuracy.timetables import MIDDLE


def test_a_sensor_without_a_watch_counts_beside_an_unnamed_one_with_the_same_ids():
    rows, fleet = sensed((0, 0.25)), Fleet()
    for t in ends(0, 0.25, 60):
        own = seen(rows, t, 60, None)
        fleet.watch("craft", own, t, 60, disc()).fold("craft", own)
    require(4 < (found := vessels(fleet.map("all"))) < 11)
    assert found > 9


def test_a_timetables_margin_holds_on_the_day_after_the_clocks_change():
    left_t = departures([24 * day + 8 - (day == 62) for day in range(57, 63)], 20)
    fleet = observe(
        Fleet(),
        "craft",
        reports(route(left_t, length_m=2000), every_s=60),
        (24 * 57, 24 * 63),
        3600,
    )
    low, high = gate(at(fleet, 24 * 63 + 7.5))["margins"].rightward
    assert low < 20 < high < 80
    assert gate(at(fleet, 24 * 63 + 8.5))["margins"].rightward[0] == 0


def test_at_gives_the_mean_of_an_hour_that_has_a_rush_of_half_an_hour():
    left_t = departures([24 * day + 8 for day in range(3)], 60).reshape(3, -1)[:, :30].ravel()
    fleet = observe(Fleet(), "craft", reports(route(left_t, length_m=2000)), (0, 72), 3600)
    assert gate(at(fleet, 80.5))["rightward"] == pytest.approx(30, rel=0.15)


def test_a_lane_keeps_its_vessels_where_two_radar_logs_adjoin():
    rows, fleet = batch_of(sensed((0, 1))), Fleet()
    for side in 1, -1:
        for batch in share_out(rows[side * (rows.x - MIDDLE.real) > 0], 1)[0]:
            fleet.add(str(side), batch)
    assert 24 < gate(fleet.map("all"))["rightward"] < 36
