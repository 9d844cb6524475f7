"""A learner that goes on from a body knows neither its vessels nor its sensor's pace."""

import numpy as np
import pytest
from model.test_repeats import sensed
from open_bugs import known, require
from passages import Fleet, cut
from regular_traffic import departures, reports, route, seen, vessels

from wakemap import model
from wakemap.lab.accuracy.timetables import DAY_S, MONDAY_T


@known("a short pause counts as watched, but a resumed learner has no track to pay for it")
def test_a_short_pause_for_an_upgrade_costs_no_vessels():
    scans = cut(sensed((0, 0.03), every_s=1), 1)
    fleet = Fleet().fold("craft", *scans[:48])
    fleet.learners["craft"] = model.Learner.resume(fleet.fine["craft"])
    share = vessels(fleet.fold("craft", *scans[58:]).map("all")) / np.mean(list(map(len, scans)))
    require(0.85 < share < 1.03)
    assert share > 0.97


def test_short_sorties_of_a_fast_sensor_without_a_watch_add_no_vessels():
    rows = seen(reports(route(departures([-1], 60)), every_s=0.25), MONDAY_T - 100, 2, None)
    fleet = Fleet()
    for day in range(12):
        fleet.fold("craft", *cut(rows + day * DAY_S * np.eye(6)[0], 0.25))
        fleet.learners["craft"] = model.Learner.resume(fleet.fine["craft"])
    assert vessels(fleet.map("all")) == pytest.approx(len(rows) / 8, rel=0.1)
