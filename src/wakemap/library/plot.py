"""A map's flow lines, on Matplotlib's axes."""

import math
from typing import Any

import numpy as np
from matplotlib import pyplot
from matplotlib.lines import Line2D

from wakemap import model
from wakemap.area import Area, Floats
from wakemap.export.png import draw_flow, flow_colour
from wakemap.gis import unwrap
from wakemap.library.units import Units

_LEGEND_ROWS = 12


def draw(axes: Any, fleet_map: model.FleetMap, units: Units, degrees: Area | None) -> Any:
    """In the degrees of that area, or else in metres."""

    def points(line: model.FlowLine) -> Floats:
        x, y = np.multiply(Area().to_xy(*line.lonlat.T), units.metre)
        if degrees:
            x, y = degrees.to_lonlat(x, y)
            x = unwrap(x, degrees.lon)
        return np.column_stack([x, y])

    axes = axes or pyplot.subplots(figsize=(9, 6), layout="constrained")[1]
    flows = zip(fleet_map.patterns, model.flow_lines(fleet_map, Area()), strict=True)
    entries = []
    for rank, (pattern, found) in enumerate(sorted(flows, key=lambda its: -its[0].measurements)):
        colour = flow_colour(rank)
        draw_flow(axes, lines := list(map(points, found)), colour)
        for line in lines:
            axes.update_datalim(line)
        speed_m_s, course_deg = pattern.speed_m_s * units.speed, round(pattern.course_deg) % 360
        label = f"{pattern.id}  {speed_m_s:.2f} m/s  {course_deg:03d}°"
        entries.append(Line2D([], [], color=colour, lw=3, label=label))
    if entries:
        title = f"The largest {_LEGEND_ROWS} of {len(entries)}" * (len(entries) > _LEGEND_ROWS)
        beside = {"loc": "center left", "bbox_to_anchor": (1, 0.5), "frameon": False}
        axes.legend(handles=entries[:_LEGEND_ROWS], title=title, fontsize="small", **beside)
    else:
        axes.text(0.5, 0.5, "No patterns yet", ha="center", transform=axes.transAxes)
    if degrees:
        aspect = 1 / math.cos(math.radians(degrees.lat))
        axes.set(xlabel="Longitude (°E)", ylabel="Latitude (°N)", aspect=aspect)
    else:
        axes.set(xlabel="x (m)", ylabel="y (m)", aspect=1)
    axes.autoscale_view()
    return axes
