"""`wakemap gate`: how many vessels cross a line."""

from typing import Any

from wakemap.cli import _ask, _health, _places
from wakemap.cli._counts import print_counts


@_places.command("LON,LAT LON,LAT...")
@_ask.options("operator")
@_ask.time_options
@_ask.json_option
def command(places: dict[str, Any], target: _ask.Target, as_json: bool, **when: Any) -> None:
    """Show how many vessels an hour cross a line, to each side as seen from its first point.

    \b
    wakemap gate -74.058,40.603 -74.032,40.610 --period all --fleet DIR
    """
    with target.operator() as operator:
        _places.warn_if_swapped(operator, **places)
        gate = operator.gate(**when, **places)
        if as_json:
            _ask.print_json(gate)
        else:
            margins, causes = gate.margins, gate.margin_causes
            totals = {
                "Rightward, an hour": (gate.rightward, margins.rightward, causes.rightward),
                "Leftward, an hour": (gate.leftward, margins.leftward, causes.leftward),
            }
            print_counts(operator, gate, totals)
        _health.add_doubts(operator, as_json)
