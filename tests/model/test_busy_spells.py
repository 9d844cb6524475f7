"""A pattern's silence is judged by the traffic that was still running at its last vessel."""

import pytest
from passages import Fleet
from regular_traffic import departures, observe, reports, route


@pytest.mark.parametrize("an_hour", [1, 4])
@pytest.mark.parametrize(("silent_h", "state"), [(4, "active"), (80, "dormant")])
def test_a_busy_spell_that_is_over_does_not_close_a_thin_lane(an_hour, silent_h, state):
    thin = reports(route(departures(range(0, 97, 8), an_hour=1)), every_s=60)
    spell = reports(route(departures(range(10, 36), an_hour)), every_s=60)
    spell[:, 5] += 1000
    fleet, hours = Fleet(), (0, 97 + silent_h)
    observe(fleet, "first", thin, hours, 3600, source="file")
    observe(fleet, "second", spell, hours, 3600, source="file")
    assert [each.state for each in fleet.map("all").patterns] == [state]
