"""`wakemap gate`: how many vessels cross a line."""

from collections.abc import Mapping
from functools import partial
from typing import Any

from wakemap.cli import _ask, _days, _health, _places
from wakemap.cli._counts import print_counts


def _side(side: str, period: Mapping[str, Any]) -> _days.Count:
    return period[side], period["margins"][side], period["margin_causes"][side]


_OF_DAYS = {f"{side.title()}, an hour": partial(_side, side) for side in ("rightward", "leftward")}


@_places.command("NAME | LON,LAT LON,LAT...", or_name=True)
@_ask.options("operator")
@_days.options
@_ask.time_options
@_ask.json_option
def command(
    places: list[str], target: _ask.Target, days: _days.Days | None, as_json: bool, **when: Any
) -> None:
    """Show how many vessels an hour cross a line, to each side as seen from its first point.

    \b
    wakemap gate -74.058,40.603 -74.032,40.610 --period all --fleet DIR
    wakemap gate "The Narrows" --from 2020-12-01 --to 2020-12-07 --by day
    """
    with days.operator(target) if days else target.operator() as operator:
        points = _places.find(operator, "gate", places)
        if days:
            past = operator.past_gate(*days[:3], whole=days.whole, **points)
            return _ask.print_json(past) if as_json else _days.print_days(past, _OF_DAYS)
        gate = operator.gate(**when, **points)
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
