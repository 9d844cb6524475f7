"""A fleet that has watched two ferries for some days: a fast one eastward on weekdays, and a slow
one westward at weekends. Both sail from 06:00 to 20:00, twice an hour."""

from contextlib import contextmanager

from calls import Caller, eventually
from regular_traffic import departures, disc, ends, reports, route, seen
from straight_lanes import AREA

import wakemap
from wakemap.lab.accuracy.timetables import HOUR_S, MONDAY_T
from wakemap.lab.launcher import LocalFleet

WEEKDAY, WEEKEND = (4000, 3000), (4000, 5500)
WEDNESDAY_NOON, SATURDAY_NOON = 2 * 24 + 12, 5 * 24 + 12


def middle_t(hour):
    """The time that the page asks for at that hour of the week."""
    return MONDAY_T + HOUR_S * (hour + 0.5)


@contextmanager
def ferries(folder, days=7):
    def sailings(which):
        return departures([24 * day + hour for day in which for hour in range(6, 20)], 2)

    weekday = route(sailings(range(5)), complex(*WEEKDAY), speed=9)
    weekend = route(sailings((5, 6)), complex(*WEEKEND), speed=4.5, way=-1)
    rows, water = reports(weekday, weekend, every_s=60), disc(4000 + 4000j)
    with LocalFleet(folder, 3, AREA) as fleet:
        with wakemap.Sensor.of_fleet(folder, "craft-000") as sensor:
            for t in ends(0, 24 * days, HOUR_S):
                columns = seen(rows, t, HOUR_S, water).T
                batch = dict(zip(("t", "x", "y", "vx", "vy", "track"), columns, strict=True))
                watch = {"t": t, "seconds": HOUR_S, "x": 4000, "y": 4000, "range_m": 4000}
                token = sensor.send(batch | {"track": batch["track"].astype(int)}, watch).token
        craft = Caller(fleet.running)
        assert craft.write("POST", "/v1/settle")[0] == 202
        for index in range(3):
            eventually(lambda: not Caller(fleet.running, index).status(token)["holding_back"])  # noqa: B023
        yield fleet
