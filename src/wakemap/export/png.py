"""The patterns as a picture: flow lines over the coastline, with a legend."""

import math
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import numpy as np
from matplotlib import colormaps
from matplotlib.axes import Axes
from matplotlib.collections import LineCollection
from matplotlib.figure import Figure
from matplotlib.lines import Line2D

from wakemap.area import KNOT_M_S, Floats
from wakemap.export.source import Source
from wakemap.gis import bounds, unwrap

_WATER, _LAND, _SHORE = "#f1f7fb", "#ece3c8", "#a39568"
_STRONG_FIRST = [*range(0, 20, 2), *range(1, 20, 2)]
_LEGEND_ROWS = 36
_VERTICES_PER_ARROW = 24


def write(source: Source, path: Path) -> None:
    west, south, east, north = bounds(source.area)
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
    axes.set_title(f"Traffic patterns: {source.credit}", parse_math=False)

    def points(line: list[list[float]]) -> Floats:
        lon, lat = np.array([position[:2] for position in line], float).reshape(-1, 2).T
        return np.column_stack([unwrap(lon, source.area.lon), lat])

    for line, fill in _outlines(source.coastline()):
        axes.fill(*points(line).T, fill=bool(fill), closed=bool(fill), fc=fill, ec=_SHORE, lw=0.6)

    features = sorted(source.flows()["features"], key=lambda f: -f["properties"]["measurements"])
    entries = []
    for index, feature in enumerate(features):
        colour = colormaps["tab20"](_STRONG_FIRST[index % len(_STRONG_FIRST)])
        _draw_flow(axes, [points(line) for line in feature["geometry"]["coordinates"]], colour)
        entries.append(Line2D([], [], color=colour, lw=3, label=_label(feature["properties"])))
    if entries:
        title = f"The busiest {_LEGEND_ROWS} of {len(entries)}" * (len(entries) > _LEGEND_ROWS)
        style: dict[str, Any] = {"frameon": False, "fontsize": "small", "title": title}
        legend = figure.legend(handles=entries[:_LEGEND_ROWS], loc="outside right center", **style)
        for text in legend.get_texts():
            text.set_parse_math(False)
    else:
        axes.text(0.5, 0.5, "No patterns yet", ha="center", transform=axes.transAxes)
    figure.savefig(path, format="png", dpi=150, bbox_inches="tight")


def _label(pattern: dict[str, Any]) -> str:
    speed_kn, course_deg = pattern["speed_m_s"] / KNOT_M_S, round(pattern["course_deg"]) % 360
    dormant = "(dormant)" if pattern["state"] == "dormant" else ""
    facts = (
        pattern["pattern"],
        pattern["name"],
        f"{speed_kn:.1f} kn",
        f"{course_deg:03d}°T",
        dormant,
    )
    return "  ".join(filter(None, facts))


def _draw_flow(axes: Axes, lines: list[Floats], colour: Any) -> None:
    axes.add_collection(LineCollection(lines, colors=[colour], linewidths=1), autolim=False)
    head = {"arrowstyle": "-|>", "color": colour, "shrinkA": 0, "shrinkB": 0, "lw": 0}
    for line in lines:
        for at in range(min(len(line), _VERTICES_PER_ARROW) // 2, len(line), _VERTICES_PER_ARROW):
            axes.annotate("", line[at], line[at - 1], arrowprops=head).set_in_layout(False)


def _outlines(geojson: dict[str, Any] | None) -> Iterator[tuple[list[list[float]], str | None]]:
    """Every line and ring, with its fill: land, water for a hole, or none."""
    match geojson:
        case {"type": "Feature", "geometry": geometry}:
            yield from _outlines(geometry)
        case {"features": parts} | {"geometries": parts}:
            for part in parts:
                yield from _outlines(part)
        case {"type": "MultiLineString" | "MultiPolygon" as kind, "coordinates": parts}:
            for part in parts:
                yield from _outlines({"type": kind.removeprefix("Multi"), "coordinates": part})
        case {"type": "LineString", "coordinates": line}:
            yield line, None
        case {"type": "Polygon", "coordinates": [shore, *lakes]}:
            yield shore, _LAND
            yield from ((lake, _WATER) for lake in lakes)
