"""Everything that can be set about a world. A pair is a range, drawn from by the seed."""

from dataclasses import dataclass
from typing import Annotated, Literal

import numpy as np
from msgspec import Meta

_Amount = Annotated[float, Meta(ge=0, le=1e5)]
_Positive = Annotated[float, Meta(ge=1e-3, le=1e9)]
_Fraction = Annotated[float, Meta(ge=0, le=1)]
_Speed = Annotated[float, Meta(ge=0.5, le=25)]
_Width = Annotated[float, Meta(ge=20, le=1e9)]
_PerSector = Annotated[float, Meta(ge=0, le=500)]
_Rate = Annotated[float, Meta(gt=0, le=200)]
# Bounded in Recipe, not here: msgspec 0.23 corrupts memory on a union of a bounded int and a pair.
Count = int | tuple[int, int]
Range = tuple[_Positive, _Positive]
Layout = Literal["grid", "voronoi", "overlapping", "discs", "strips"]


@dataclass(frozen=True)
class Recipe:
    # Patterns. A fork, an opposed pair and an overtaking pair are two patterns each.
    fields: Count = 0
    lanes: Count = 0
    forks: Count = 0
    opposed: Count = 0
    overtaking: Count = 0
    ferries: Count = 0
    """Short lanes that begin and end inside the area."""
    hub: bool = False
    """All plain lanes cross at one spot."""
    lane_sigma_m: tuple[_Width, _Width] = (150, 600)
    field_sigma_m: tuple[_Width, _Width] = (1e7, 1e7)
    speed_m_s: tuple[_Speed, _Speed] = (3, 12)
    share: Range = (1, 2)
    """The relative traffic of a pattern."""
    spread: tuple[_Fraction, _Fraction] = (0.05, 0.10)
    weave: tuple[_Fraction, _Fraction] = (0.01, 0.03)
    sheer_deg: Annotated[float, Meta(ge=0, le=20)] = 0
    """How far vessels steer off their flow for life, as a standard deviation. Lanes would leak."""
    vessels: _PerSector = 50
    """Vessels under way, on average per sector."""
    tide: Annotated[float, Meta(ge=0, le=0.9)] = 0
    """The share by which all speeds rise and fall: see `Vessels`."""

    # One more lane, which appears mid-run.
    birth_s: _Positive | None = None
    birth: Literal["full", "gradual"] = "full"
    partition_s: tuple[_Amount, _Amount] | None = None
    """When the west and east halves of the fleet are to be cut off from each other."""

    # Craft.
    motion: Literal["stand", "patrol", "roam"] = "stand"
    """One that stands sees its whole sector. One that patrols flies about in it, and one that roams
    goes to another at each sortie. The rest of this group is of those that move: see `Patrols`."""
    craft_m_s: Annotated[float, Meta(ge=0.1, le=50)] = 15
    sight_m: Annotated[float, Meta(ge=100, le=20_000)] = 1800
    cycle_s: Annotated[float, Meta(ge=10, le=86_400)] = 4500
    """From one take-off to the next. Of 300 craft, one then lands every 15 s."""
    off: Annotated[float, Meta(ge=0, le=0.9)] = 1 / 3
    """The share of its cycle that a craft spends at its dock."""
    stated_range: Annotated[float, Meta(ge=0.1, le=2)] = 1
    """The range that a sensor says it has, over `sight_m`."""

    # Sensors. Each craft draws its own values.
    layouts: Annotated[tuple[Layout, ...], Meta(min_length=1)] = ("grid",)
    noise_m_s: Range = (0.15, 0.35)
    noise_m: Range = (3, 15)
    bias_m_s: _Amount = 0
    clock_s: _Amount = 0
    wrong_clock_s: Range | None = None
    """How far the clock of one craft is off besides, either way."""
    outage_s: tuple[_Amount, _Positive] | None = None
    """From when, and for how long, no craft watches. The vessels stand still meanwhile."""
    report_hz: tuple[_Rate, _Rate] | None = None
    """Reports per vessel. None is full load: every batch of a sector with vessels is full."""
    tracked: _Fraction = 1
    """The share of craft that give track ids."""
    track_life_s: Range = (1e9, 1e9)
    blind: Annotated[float, Meta(ge=0, le=0.5)] = 0
    """The share of craft that see nothing."""
    silent: _Fraction = 0
    """The share of craft that do not say what they watched, and so send no empty batch."""
    scan_s: Annotated[int, Meta(ge=1, le=60)] = 1
    """Each sensor scans one second in so many, which makes long runs cheap."""

    # Rows that belong to no pattern.
    clutter_hz: tuple[_PerSector, _PerSector] = (0, 0)
    at_rest: _PerSector = 0
    """Vessels at rest, on average per sector."""
    fill_to: Annotated[int, Meta(ge=0, le=500)] = 0
    """Sectors that start with fewer vessels than this get the rest at anchor."""

    def __post_init__(self) -> None:
        for name, value in vars(self).items():
            if (
                name not in ("layouts", "outage_s")
                and isinstance(value, tuple)
                and value[0] > value[1]
            ):
                raise ValueError(f"`{name}` must run from low to high")
        names = ("fields", "lanes", "forks", "opposed", "overtaking", "ferries")
        for name in names:
            if np.min(getattr(self, name)) < 0 or np.max(getattr(self, name)) > 40:
                raise ValueError(f"`{name}` must be 0 to 40")
        if not any(np.min(getattr(self, name)) for name in names):
            raise ValueError("a world needs at least one pattern from the start")
