"""An hour's view is that hour's: a weekday ferry and a weekend one, each twice an hour by day."""

from functools import cache

import pytest
from passages import Fleet
from regular_traffic import at, departures, gate, observe, reports, route

from wakemap.lab.accuracy.timetables import MIDDLE

pytestmark = pytest.mark.long
NORTH, WEDNESDAY, SATURDAY = MIDDLE + 2500j, 60.5, 132.5


@cache
def ferries(days):
    def ferry(middle, at_weekends):
        own = [day for day in range(days) if (day % 7 >= 5) == at_weekends]
        return route(departures([24 * d + h for d in own for h in range(7, 19)], 2), middle, 2000)

    lanes = ferry(MIDDLE, False), ferry(NORTH, True)
    rows = reports(*(each for each in lanes if len(each.left_t)), every_s=60)
    return observe(Fleet(), "craft", rows, (0, 24 * days), 7200)


@pytest.mark.parametrize(
    ("hour", "states"),
    [(WEDNESDAY, ["active", "dormant"]), (SATURDAY, ["dormant", "active"]), (51, ["dormant"] * 2)],
)
def test_a_ferry_is_active_only_in_the_hours_in_which_it_runs(hour, states):
    assert [each.state for each in at(ferries(7), hour).patterns] == states


def test_the_margin_of_a_ferry_that_rests_holds_none():
    saturday = at(ferries(7), SATURDAY)
    assert gate(saturday)["margins"].rightward[0] == 0
    assert saturday.margin(saturday.ids[0]).low == 0


def test_a_weekend_ferry_is_not_taken_for_a_route_that_opened_on_the_first_saturday():
    assert gate(at(ferries(21), SATURDAY), NORTH)["rightward"] == pytest.approx(2, rel=0.1)


def test_a_saturday_that_was_never_watched_says_that_other_days_stand_in():
    thursday, saturday = (gate(at(ferries(3), hour)) for hour in (WEDNESDAY + 24, SATURDAY))
    assert thursday["margins"].rightward[0] > 0 and thursday["margin_causes"].rightward is None
    assert saturday["margins"].rightward[0] == 0
    assert saturday["margin_causes"].rightward == "other_days"
