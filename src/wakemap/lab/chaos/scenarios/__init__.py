"""Every named scenario. Each begins on a healthy fleet under load, and leaves no fault in force."""

from wakemap.lab.chaos.scenarios import (
    crashes,
    disks,
    life,
    links,
    load,
    mix,
    partitions,
    past,
    shifts,
)
from wakemap.lab.chaos.scenarios._registry import FEWEST_CRAFT, SCENARIOS, USUAL_PACE, Scenario

__all__ = [
    "FEWEST_CRAFT",
    "SCENARIOS",
    "USUAL_PACE",
    "Scenario",
    "crashes",
    "disks",
    "life",
    "links",
    "load",
    "mix",
    "partitions",
    "past",
    "shifts",
]
