"""A learner that goes on from a body knows neither its vessels nor its sensor's pace."""

import numpy as np
import pytest
from model.test_repeats import sensed
from passages import Fleet, cut
from regular_traffic import departures, disc, holds, reports, route, seen, vessels

from wakemap import model
from wakemap.lab.accuracy.timetables import DAY_S, MONDAY_T


@pytest.mark.parametrize("stated", [True, False])
def test_a_short_pause_for_an_upgrade_costs_at_most_its_own_seconds(stated):
    """Without a watch the pause passes for watched, and no track is left to pay for it."""
    scans, fleet = cut(sensed((0, 0.03), every_s=1), 1), Fleet()
    for number, rows in enumerate(scans):
        if 48 <= number < 58:
            fleet.learners["craft"] = model.Learner.resume(fleet.fine["craft"])
        elif stated:
            fleet.watch("craft", rows, rows[-1, 0], 1, disc())
        else:
            fleet.fold("craft", rows)
    true, lost = np.mean(list(map(len, scans))), 0 if stated else 10 / len(scans)
    assert 0.98 - lost < vessels(fleet.map("all")) / true < 1.02
    assert holds(fleet.map("all"), true)


def test_short_sorties_of_a_fast_sensor_without_a_watch_add_no_vessels():
    rows = seen(reports(route(departures([-1], 60)), every_s=0.25), MONDAY_T - 100, 2, None)
    fleet = Fleet()
    for day in range(12):
        fleet.fold("craft", *cut(rows + day * DAY_S * np.eye(6)[0], 0.25))
        fleet.learners["craft"] = model.Learner.resume(fleet.fine["craft"])
    assert vessels(fleet.map("all")) == pytest.approx(len(rows) / 8, rel=0.1)
