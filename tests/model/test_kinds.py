"""Radar beside AIS: each counts for the vessels that it can see."""

import numpy as np
import pytest
from passages import Fleet
from regular_traffic import departures, gate, observe, reports, route, vessels


def test_ais_does_not_close_a_lane_of_boats_that_have_none():
    boats = reports(route(departures(range(46, 50), 60)))
    fleet = observe(Fleet(), "ais", boats[:0], (0, 50), 1800, ais=True)
    observe(fleet, "radar", boats, (47.5, 48), 60)
    assert [each.state for each in fleet.map("all").patterns] == ["active"]
    assert [gate(fleet.map(own))["rightward"] for own in ("present", "all")] == pytest.approx(
        [60] * 2, rel=0.15
    )


@pytest.mark.parametrize("one_in", [1, 3])
@pytest.mark.parametrize("hours", [(4.5, 4.55), (3, 6)])
def test_a_radar_at_a_rush_shows_only_the_vessels_that_ais_missed_then(hours, one_in):
    left_t = np.sort(np.r_[departures(range(-1, 12), 18), departures(range(3, 6), 90) + 1])
    rows = reports(route(left_t))
    fleet = observe(Fleet(), "ais", rows[rows[:, 5] % one_in == 0], (0, 12), 600, ais=True)
    observe(fleet, "radar", rows, hours, 90)
    assert vessels(fleet.map("all")) == pytest.approx(6 + 30 / 4, rel=0.15)
