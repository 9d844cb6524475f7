"""One page of HTML about some past days, with no script and nothing to fetch."""

from datetime import UTC, date, datetime, timedelta
from html import escape
from importlib.resources import files
from pathlib import Path

import numpy as np

from wakemap import changes, gis
from wakemap.changes import Days, Traffic
from wakemap.client import Operator
from wakemap.export import _draft_of
from wakemap.export.past import PastDensity
from wakemap.export.report import drawings
from wakemap.export.report.drawings import number, shown, with_margin
from wakemap.export.source import coastline_of
from wakemap.past_replies import lacked_days
from wakemap.places import Place


def write(operator: Operator, past: PastDensity, path: Path) -> None:
    """Whole, or not at all."""
    with _draft_of(path) as draft:
        draft.write_text(_page(operator, past), "utf-8")


def _page(operator: Operator, past: PastDensity) -> str:
    """A fleet without places has its whole area for one."""
    first, last = (date.fromisoformat(past.reply[end]) for end in ("from", "to"))  # type: ignore[literal-required]
    spans = (first, last), (first - (last - first) - timedelta(1), first - timedelta(1))
    west, south, east, north = past.box
    lon = gis.unwrap(np.array([west, east, east, west]), 0).tolist()
    named, rows, sections = operator.places(), [], []
    for at, place in enumerate(
        named or [Place("The whole area", "zone", lon, [south] * 2 + [north] * 2)], 1
    ):
        ask = operator.past_gate if place.kind == "gate" else operator.past_zone
        now, before = (ask(*span, "day", **place.points) for span in spans)
        title = f"<b class=pin>{at}</b> " * bool(named) + escape(place.name)
        cells = f'<a href="#p{at}">{title}</a>', _total(now), _total(before), _change(now, before)
        rows.append(_row(*cells))
        sections.append(f"<section id=p{at}><h3>{title}</h3>{_by_day(now, before)}</section>")
    (layer,) = past.layers()
    lacking = lacked_days(layer.missing)
    warning = (
        f"<p class=warning>Incomplete: the station may lack rows of {len(lacking)} of these days."
    )
    events = [
        f"<li>{escape(its['text'])}"
        for its in operator.events()
        if str(first) <= its.get("day", "") <= str(last)
    ]
    return (
        (files(__name__) / "static/page.html")
        .read_text()
        .format(
            days=_dates(first, last),
            before=_dates(*spans[1]),
            time_zone=escape(past.reply["time_zone"]),
            warning=warning * bool(lacking),
            rows="\n".join(rows),
            events=f"<h2>What has changed</h2><ul>{''.join(events)}</ul>" * bool(events),
            map=drawings.density_map(past, layer.water, coastline_of(operator), named),
            sections="\n".join(sections),
            made=f"{datetime.now(UTC):%Y-%m-%d %H:%M} UTC",
            style=(files(__name__) / "static/page.css").read_text(),
        )
    )


def _dates(first: date, last: date) -> str:
    return " to ".join(f"{day.day} {day:%B %Y}" for day in dict.fromkeys([first, last]))


def _row(*cells: str) -> str:
    return "<tr>" + "".join(f"<td>{cell}" for cell in cells)


def _total(days: Days) -> str:
    if why := drawings.why_blank(days):
        return f"<i>{why}</i>"
    value, low, high = shown(days)
    notes = [f"{number(low)} to {number(high)}", f"{number(days['hours'])} h watched"]
    notes += [f"only {days['watched']:.0%} of it"] * (days["watched"] < 0.995)
    notes += ["incomplete"] * bool(days["missing"])
    unit = "vessels on average" if "vessels" in days else "passages"
    return f"<b>{number(value)}</b> {unit}<small>{', '.join(notes)}</small>"


def _change(now: Days, before: Days) -> str:
    """In the traffic of a watched hour."""
    if not changes.watched_alike(now, before):
        return "<i>not comparable</i>"
    new, old = Traffic.of(now), Traffic.of(before)
    is_clear = new.low > old.high or new.high < old.low
    if not old.low:
        return "<b>up from next to none</b>" if is_clear else "<i>too few to tell</i>"
    change = f"{round(100 * (new.value / old.value - 1)):+d}%".replace("+0%", "0%")
    return f"<b>{change}</b>" if is_clear else f"{change}<small>within the margins</small>"


def _by_day(now: Days, before: Days) -> str:
    earlier = before["periods"] if before["hours"] >= 1 or before["missing"] else []
    is_zone, rows = "vessels" in now, []
    unit = "Vessels under way, on average" if is_zone else "Passages, in both directions"
    sides = () if is_zone else ("rightward", "leftward")
    for day in earlier + now["periods"]:
        each = (number(day[side] * day["hours"]) * (not drawings.why_blank(day)) for side in sides)
        rows.append(_row(drawings.day_name(day), with_margin(day), *each, f"{day['hours']:.1f}"))
    headings = "Day", f"{unit} (95% margin)", *map(str.title, sides), "Hours watched"
    head = "".join(f"<th>{heading}" for heading in headings)
    table = f"<details><summary>Figures</summary><table><tr>{head}{''.join(rows)}</table></details>"
    return f"<small>{unit}</small>{drawings.bars(earlier, now['periods'])}{table}"
