"""`at` gives what is usual on a route at an hour, whoever watched it and whatever runs now."""

import pytest
from passages import Fleet
from regular_traffic import at, departures, gate, observe, reports, route, vessels

from wakemap.lab.accuracy.timetables import MIDDLE


def daily(days, hours):
    return [24 * day + hour for day in days for hour in hours]


def test_more_sensors_add_no_vessels_to_an_hour_or_to_a_quiet_present():
    rows, fleet = reports(route(departures(range(-1, 6), 3))), Fleet()
    for craft in "abcd":
        observe(fleet, craft, rows, (0, 6), 1200)
    assert [vessels(at(fleet, 3)), vessels(fleet.map())] == pytest.approx([1, 1], rel=0.15)


def test_a_lane_that_began_late_has_no_more_than_its_own_vessels():
    fleet = observe(Fleet(), "craft", reports(route(departures(range(8, 12)))), (0, 12))
    assert vessels(at(fleet, 10.5)) == pytest.approx(10, rel=0.1)


def test_a_weekday_ferry_is_still_usual_after_its_weekend():
    rows = reports(route(departures(daily(range(5), range(6, 20)), 6)), every_s=60)
    fleet = observe(Fleet(), "craft", rows, (0, 168), 3600)
    assert fleet.map().patterns == []
    assert gate(at(fleet, 168 + 9))["rightward"] == pytest.approx(6, rel=0.2)
    assert [each.state for each in at(fleet, 168 + 9).patterns] == ["dormant"]
    observe(fleet, "craft", rows, (168, 3 * 168), 86_400)
    assert (at(fleet, 9).patterns, gate(at(fleet, 9))["rightward"]) == ([], 0)


def test_one_regatta_is_not_usual_at_night():
    steady = route(departures(range(168), 2), MIDDLE + 2500j)
    rows = reports(steady, route(departures(range(157, 160))), every_s=60)
    assert gate(at(observe(Fleet(), "craft", rows, (0, 160), 3600), 27))["rightward"] < 1
