"""`wakemap zone`: how many vessels are in a polygon."""

from typing import Any

from wakemap.cli import _ask, _health, _places
from wakemap.cli._counts import print_counts


@_places.command("LON,LAT LON,LAT LON,LAT...")
@_ask.options("operator")
@_ask.time_options
@_ask.json_option
def command(places: dict[str, Any], target: _ask.Target, as_json: bool, **when: Any) -> None:
    """Show how many vessels to expect under way in a polygon, given by its corners in order.

    \b
    wakemap zone -74.06,40.65 -74.02,40.65 -74.02,40.69 --at "Monday 13:00" --fleet DIR
    """
    with target.operator() as operator:
        _places.warn_if_swapped(operator, **places)
        zone = operator.zone(**when, **places)
        if as_json:
            _ask.print_json(zone)
        else:
            total = zone.vessels, zone.margin, zone.margin_cause
            print_counts(operator, zone, {"Vessels under way": total})
        _health.add_doubts(operator, as_json)
