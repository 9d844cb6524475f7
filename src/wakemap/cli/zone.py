"""`wakemap zone`: how many vessels are in a polygon."""

from operator import itemgetter
from typing import Any

from wakemap.cli import _ask, _days, _health, _places
from wakemap.cli._counts import print_counts

_OF_DAYS = {"Vessels under way": itemgetter("vessels", "margin", "margin_cause")}


@_places.command("NAME | LON,LAT LON,LAT LON,LAT...", or_name=True)
@_ask.options("operator")
@_days.options
@_ask.time_options
@_ask.json_option
def command(
    places: list[str], target: _ask.Target, days: _days.Days | None, as_json: bool, **when: Any
) -> None:
    """Show how many vessels to expect under way in a polygon, given by its corners in order.

    \b
    wakemap zone -74.06,40.65 -74.02,40.65 -74.02,40.69 --at "Monday 13:00" --fleet DIR
    wakemap zone "Upper Bay" --fleet DIR
    """
    with days.operator(target) if days else target.operator() as operator:
        points = _places.find(operator, "zone", places)
        if days:
            past = operator.past_zone(*days[:3], whole=days.whole, **points)
            return _ask.print_json(past) if as_json else _days.print_days(past, _OF_DAYS)
        zone = operator.zone(**when, **points)
        if as_json:
            _ask.print_json(zone)
        else:
            total = zone.vessels, zone.margin, zone.margin_cause
            print_counts(operator, zone, {"Vessels under way": total})
        _health.add_doubts(operator, as_json)
