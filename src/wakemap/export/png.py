"""The patterns as a picture: flow lines over the coastline, with a legend."""

import math
from datetime import UTC, datetime
from itertools import chain, repeat
from pathlib import Path
from typing import Any

import numpy as np
from matplotlib import colormaps
from matplotlib.axes import Axes
from matplotlib.collections import LineCollection
from matplotlib.figure import Figure
from matplotlib.lines import Line2D
from matplotlib.patches import Patch, Rectangle

from wakemap import ranges
from wakemap.area import KNOT_M_S, Area, Floats
from wakemap.client import Densities
from wakemap.export import water
from wakemap.export.source import Source
from wakemap.gis import NOT_WATCHED, Box, centres, outlines, unwrap

_WATER, _LAND, _SHORE = "#f1f7fb", "#ece3c8", "#a39568"
_HATCH, _STALE = "#b4c0c9", ("#e4e2f3", "#d3d0ea", "#c0bcdf")
_STRONG_FIRST = [*range(0, 20, 2), *range(1, 20, 2)]
_CLOSED, _FAINTEST = "#b3261e", 0.2
_LEGEND_ROWS = 36
_NEAR_DATE_LINE_DEG = 170  # As on the map.
_VERTICES_PER_ARROW = 24


def write(source: Source, path: Path) -> None:
    west, south, east, north = box = source.box
    figure = Figure(figsize=(11.5, 8.5), layout="compressed")
    axes = figure.add_subplot(
        xlim=(west, east),
        ylim=(south, north),
        xlabel="Longitude (°E)",
        ylabel="Latitude (°N)",
        aspect=1 / math.cos(math.radians(source.area.lat)),
        facecolor=_WATER,
    )
    axes.ticklabel_format(useOffset=False)
    axes.grid(alpha=0.3)
    axes.set_title(f"Traffic patterns: {source.credit}{_dates(source)}", parse_math=False)

    def points(line: Floats) -> Floats:
        return np.column_stack([unwrap(line[:, 0], source.area.lon), line[:, 1]])

    shades = _draw_water(axes, source.water(box), box, source.now_t)
    draw_land(axes, source.coastline(), source.area, box)

    features = sorted(source.flows()["features"], key=lambda f: -f["properties"]["vessels"])
    entries = []
    for index, feature in enumerate(features):
        pattern = feature["properties"]
        colour = flow_colour(index)
        lines = [points(line) for (line,), _ in outlines(feature)]
        draw_flow(axes, lines, (colour, _strength(pattern, source)))
        entries.append(Line2D([], [], color=colour, lw=3, label=_label(pattern)))
        if closed := source.patterns()[pattern["pattern"]]["closed"]:
            corners = np.array(
                [[closed["west"], closed["south"]], [closed["east"], closed["north"]]]
            )
            _draw_closed(axes, points(corners), pattern["name"] or pattern["pattern"])
    if entries:
        title = "Lines are mean courses, not safe water"
        title += f"\nThe busiest {_LEGEND_ROWS} of {len(entries)}" * (len(entries) > _LEGEND_ROWS)
        style: dict[str, Any] = {"frameon": False, "fontsize": "small", "title": title}
        legend = figure.legend(handles=entries[:_LEGEND_ROWS], loc="outside right center", **style)
        for text in legend.get_texts():
            text.set_parse_math(False)
    else:
        axes.text(0.5, 0.5, "No patterns yet", ha="center", transform=axes.transAxes)
    advice = "\n".join(ranges.advice(source.causes))
    below: dict[str, Any] = {"title": advice, "title_fontsize": "small", "frameon": False}
    if shades or advice:
        figure.legend(handles=shades, loc="outside lower center", ncols=len(shades) or 1, **below)
    figure.savefig(path, format="png", dpi=150, bbox_inches="tight")


def draw_land(axes: Axes, coastline: dict[str, Any] | None, area: Area, box: Box) -> None:
    west, _, east, _ = box
    for rings, filled in outlines(coastline):
        for ring, colour in zip(rings, chain([_LAND], repeat(_WATER)), strict=False):
            # A ring moves as a whole, or one that crosses the antipode would cross the picture.
            lon, lat = ring.T
            if abs(area.lon) > _NEAR_DATE_LINE_DEG:  # Its rings may not be cut there.
                lon = np.unwrap(lon, period=360)
            for turned in (lon - 360, lon, lon + 360):
                if turned.min() <= east and turned.max() >= west:
                    axes.fill(turned, lat, fill=filled, closed=filled, fc=colour, ec=_SHORE, lw=0.6)


def _dates(source: Source) -> str:
    if not (patterns := source.patterns().values()):
        return ""
    first = datetime.fromtimestamp(min(pattern["first_seen"] for pattern in patterns), UTC)
    last = datetime.fromtimestamp(max(pattern["last_seen"] for pattern in patterns), UTC)
    return f"\nMeasured from {first:%Y-%m-%d %H:%M} to {last:%Y-%m-%d %H:%M} UTC"


def _draw_water(axes: Axes, known: Densities, box: Box, now_t: float) -> list[Patch]:
    """Hatches the water that was not watched, and tints the stale. Returns their legend."""
    lon, lat = centres(box, *known.watched_s.shape[::-1])
    entries, tints = [], iter(_STALE)
    for name, cells in water.bands(known, now_t):
        if name == water.FRESH:
            continue
        if name == NOT_WATCHED:
            colour, hatch, label = "none", "\\\\\\", "Not watched"
        else:
            newest = datetime.fromtimestamp(known.last_watched[cells].max(), UTC)
            colour, hatch, label = next(tints), None, f"Last watched by {newest:%d %b %H:%M} UTC"
        drawn = axes.contourf(lon, lat, cells, (0.5, 1.5), colors=[colour], hatches=[hatch])
        drawn.set(edgecolor=_HATCH, linewidth=0)
        entries.append(Patch(facecolor=colour, hatch=hatch, edgecolor=_HATCH, label=label))
    return entries


def _label(pattern: dict[str, Any]) -> str:
    speed_kn, course_deg = pattern["speed_m_s"] / KNOT_M_S, round(pattern["course_deg"]) % 360
    dormant = "(dormant)" if pattern["state"] == "dormant" else ""
    facts = (
        pattern["pattern"],
        pattern["name"],
        f"{speed_kn:.1f} kn",
        f"{course_deg:03d}°T",
        _vessels(pattern),
        dormant,
    )
    return "  ".join(filter(None, facts))


def _strength(pattern: dict[str, Any], source: Source) -> float:
    """A route fades while it is dormant, and at an hour at which it is quieter than usual."""
    if pattern["state"] == "dormant" or not pattern["watched"]:
        return _FAINTEST
    usual = source.usual_vessels(pattern["pattern"]) * pattern["watched"]
    return 1 if source.at is None else min(max(pattern["vessels"] / (usual + 1e-9), _FAINTEST), 1)


def _vessels(pattern: dict[str, Any]) -> str:
    if not pattern["watched"]:
        return NOT_WATCHED
    if pattern["margin_cause"]:
        return f"{ranges.span(pattern['vessels_margin'])} vessels"
    return f"{pattern['vessels']:.1f} vessels"


def _draw_closed(axes: Axes, corners: Floats, title: str) -> None:
    (west, south), (east, north) = corners
    style: dict[str, Any] = {"fill": False, "color": _CLOSED, "linestyle": "--", "zorder": 3}
    axes.add_patch(Rectangle((west, south), east - west, north - south, **style))
    words: dict[str, Any] = {"color": _CLOSED, "size": "x-small", "parse_math": False}
    axes.text(west, north, f"Closed: {title}", va="bottom", **words)


def flow_colour(rank: int) -> Any:
    return colormaps["tab20"](_STRONG_FIRST[rank % len(_STRONG_FIRST)])


def draw_flow(axes: Axes, lines: list[Floats], colour: Any) -> None:
    axes.add_collection(LineCollection(lines, colors=[colour], linewidths=1), autolim=False)
    head = {"arrowstyle": "-|>", "color": colour, "shrinkA": 0, "shrinkB": 0, "lw": 0}
    for line in lines:
        for at in range(min(len(line), _VERTICES_PER_ARROW) // 2, len(line), _VERTICES_PER_ARROW):
            axes.annotate("", line[at], line[at - 1], arrowprops=head).set_in_layout(False)
