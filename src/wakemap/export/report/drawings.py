"""The report's map and charts, as SVG."""

from collections.abc import Sequence
from datetime import date
from typing import Any

import numpy as np

from wakemap import gis
from wakemap.area import Floats
from wakemap.changes import Days, Traffic
from wakemap.client import Densities
from wakemap.export.past import PastDensity
from wakemap.places import Place

_SHADES = "#c6e2ee", "#8fc4de", "#539fcc", "#246bae", "#0c2c6b"
_MAP_WIDTH, _WHOLE_DAY_H = 1000, 22
_LEFT, _RIGHT, _TOP, _FLOOR = 36, 456, 8, 128


def number(value: float) -> str:
    return f"{value:,.0f}" if value >= 9.95 else f"{round(value, 2):.2g}"


def shown(days: Days) -> Traffic:
    """A zone's mean, or all of a gate's passages in the hours watched."""
    return Traffic.of(days).times(1 if "vessels" in days else days["hours"])


def why_blank(days: Days) -> str:
    """Empty if the days have a figure. A short look that saw nothing is no zero."""
    if Traffic.of(days).value or (days["hours"] >= _WHOLE_DAY_H and not days["missing"]):
        return ""
    if days["missing"]:
        return "missing"
    return f"none in {number(days['hours'])} h" if days["hours"] else "not watched"


def with_margin(day: Days) -> str:
    if why := why_blank(day):
        return why
    return "{} ({} to {})".format(*map(number, shown(day))) + ", incomplete" * bool(day["missing"])


def day_name(day: Days) -> str:
    return f"{date.fromisoformat(day['from']):%a %Y-%m-%d}"


def _text(x: float, y: float, words: str, kind: str = "") -> str:
    return f'<text class="{kind}" x="{x:.1f}" y="{y:.1f}">{words}</text>'


def bars(earlier: Sequence[Days], later: Sequence[Days]) -> str:
    """A day that nobody watched is a hatched column, and one that was watched in part is hollow."""
    days = [*earlier, *later]
    most = max(min(its.high, 2 * its.value) for its in map(shown, days)) or 1
    step = min(
        its
        for its in np.array([1, 2, 5, 10]) * 10 ** np.floor(np.log10(most / 4))
        if its >= most / 4
    )
    top, wide = step * np.ceil(most / step), (_RIGHT - _LEFT) / len(days)
    widest = max(day["watched"] for day in days)

    def y(value: float) -> float:
        return round(_FLOOR - (_FLOOR - _TOP) * min(value / top, 1), 1)

    parts = []
    for tick in np.arange(0, top + step / 2, step):
        parts.append(f'<path class="grid" d="M{_LEFT} {y(tick)}H{_RIGHT}"/>')
        parts.append(_text(_LEFT - 5, y(tick) + 4, number(tick), "end"))
    for at, day in enumerate(days):
        (value, low, high), x = shown(day), _LEFT + wide * (at + 0.5)
        kind = "before" if at < len(earlier) else "now"
        kind += " part" * (day["hours"] < _WHOLE_DAY_H or day["watched"] < 0.9 * widest)
        kind += " incomplete" * bool(day["missing"])
        mark = f'<path class="margin" d="M{x:.1f} {y(low)}V{y(high)}"/>'
        if why := why_blank(day):
            kind, value = "blank" + " incomplete" * bool(day["missing"]), top
            mark = _text(-y(top / 2), x + 4, why, "upright") * (wide > 12)
        tip = f"<title>{day_name(day)}: {with_margin(day)}, {day['hours']:.1f} h watched</title>"
        outline = f"M{x - 0.38 * wide:.1f} {_FLOOR}V{y(value)}h{0.76 * wide:.2f}V{_FLOOR}z"
        parts.append(f'<g>{tip}<path class="{kind}" d="{outline}"/>{mark}</g>')
        if not at % (1 if len(days) <= 16 else 7 * -(-len(days) // 84)):
            its = date.fromisoformat(day["from"])
            parts.append(_text(x, _FLOOR + 14, f"{its:%a}" if len(days) <= 16 else f"{its:%b}"))
            parts.append(_text(x, _FLOOR + 26, str(its.day)))
    return f'<svg viewBox="0 0 460 160">{"".join(parts)}</svg>'


def density_map(past: PastDensity, water: Densities, coastline: Any, named: Sequence[Place]) -> str:
    (west, south, east, north), area = past.box, past.area
    height = round(_MAP_WIDTH * area.height_m / area.width_m)
    size = np.array([_MAP_WIDTH, height])

    def placed(lon: Any, lat: Any) -> Floats:
        lon = np.unwrap(lon, period=360)
        lon += gis.unwrap(lon.mean(), area.lon) - lon.mean()
        return size * np.c_[(lon - west) / (east - west), np.subtract(north, lat) / (north - south)]

    def path(points: Floats, is_closed: bool) -> str:
        steps = points.round()
        steps = steps[np.r_[True, np.diff(steps, axis=0).any(axis=1)]]
        return "M" + " ".join(f"{x:.0f},{y:.0f}" for x, y in steps) + "z" * is_closed

    def cells(chosen: Any, fill: str) -> str:
        edges = np.argwhere(np.diff(chosen[::-1], prepend=False, append=False)).reshape(-1, 4)
        runs = "".join(f"M{a} {row}H{b}v1H{a}z" for row, a, _, b in edges.tolist())
        across, down = size / chosen.shape[::-1]
        return f'<path class="cells" transform="scale({across} {down})" fill="{fill}" d="{runs}"/>'

    parts = [cells(water.watched_s == 0, "#d5dade")]
    for rings, is_land in gis.outlines(coastline):
        lines = [placed(*ring.T) for ring in rings]
        if (lines[0].max(axis=0) > 0).all() and (lines[0].min(axis=0) < size).all():
            outline = "".join(path(line, is_land) for line in lines)
            parts.append(f'<path class="{"land" if is_land else "shore"}" d="{outline}"/>')
    density = np.nan_to_num(water.density)
    busy = np.quantile(density[density > 0], 0.98) if density.any() else 1
    edges, key = [float(f"{busy / 3**k:.1g}") for k in range(len(_SHADES))][::-1], ""
    for least, shade in zip(edges, _SHADES, strict=True):
        parts.append(cells(density >= least, shade))
        key += f'<span><i style="background:{shade}"></i>{least:g}</span> '
    for at, place in enumerate(named, 1):
        points = placed(place.lon, place.lat)
        beside = points[0] + 13 * np.sign(points[0] - points.mean(axis=0)) * (1, 0.5)
        x, y = beside.clip(12, size - 12)
        parts.append(f'<path class="{place.kind}" d="{path(points, place.kind == "zone")}"/>')
        parts.append(f'<circle cx="{x:.0f}" cy="{y:.0f}" r="11"/>{_text(x, y + 5, str(at), "pin")}')
    scale_m = 10 ** np.floor(np.log10(area.width_m / 3))
    bar = _MAP_WIDTH * scale_m / area.width_m
    parts.append(f'<path class="margin" d="M20 {height - 25}v6h{bar:.0f}v-6"/>')
    parts.append(_text(20 + bar / 2, height - 27, f"{scale_m / 1000:g} km"))
    key += '<span><i style="background:#d5dade"></i>not watched</span>'
    drawn = f'<svg class="map" viewBox="0 0 {_MAP_WIDTH} {height}">{"".join(parts)}</svg>'
    return f"{drawn}<p class=key>Vessels under way in a km², on average, from {key}"
