"""What is usual on a route that has only just opened, in water that was long watched."""

import pytest
from passages import Fleet
from regular_traffic import at, departures, gate, observe, reports, route

from wakemap.lab.accuracy.timetables import MIDDLE

END = 24 * 21


def opened(days_ago, hours=range(24)):
    runs = [hour for hour in range(END - 24 * days_ago, END) if hour % 24 in hours]
    lanes = route(departures(range(END), 1), MIDDLE + 2500j), route(departures(runs, 6))
    return observe(Fleet(), "craft", reports(*lanes, every_s=97), (0, END), 6 * 3600)


@pytest.mark.long
@pytest.mark.parametrize("days_ago", [4, 10])
def test_a_route_that_has_run_for_days_is_usual_on_each_day(days_ago):
    fleet = opened(days_ago, range(5, 22))
    found = [gate(at(fleet, END + hour))["rightward"] for hour in (12, 84, 156, 146)]
    assert found == pytest.approx([6, 6, 6, 0], abs=1.4)


@pytest.mark.long
def test_on_its_first_day_only_the_margin_allows_for_it():
    low, high = gate(at(opened(1), END - 12))["margins"].rightward
    assert low < 2 and high > 6


@pytest.mark.long
@pytest.mark.parametrize("days", [2, 3])
def test_a_weekends_event_is_not_usual_on_wednesday(days):
    assert gate(at(opened(days, range(5, 22)), END + 60))["rightward"] < 0.5
