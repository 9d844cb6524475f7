"""The named kinds of world. Within a kind, the seed draws everything else."""

from dataclasses import fields, replace
from typing import Any

import msgspec

from wakemap.area import Area
from wakemap.errors import WakemapError
from wakemap.lab.worlds.recipe import Recipe
from wakemap.lab.worlds.sectors import LAYOUTS
from wakemap.lab.worlds.world import World

MAX_SECTORS = 10_000

_LANES = Recipe(lanes=(6, 10), vessels=25, report_hz=(1, 4))
_MIXED = replace(_LANES, lanes=(3, 6), fields=(1, 3), opposed=(0, 1), vessels=40)
_MOVING = replace(_MIXED, motion="patrol", report_hz=(0.3, 3))

KINDS: dict[str, Recipe] = {
    # Full load: 200 rows in every sector, every second.
    "lanes": Recipe(lanes=(8, 12), vessels=30, fill_to=40),
    "fields": Recipe(fields=(4, 12)),
    "fields4": Recipe(fields=4),
    "fields12": Recipe(fields=12),
    # Shapes of traffic.
    "narrow": replace(_LANES, lane_sigma_m=(35, 120), ferries=(1, 2), vessels=10),
    "hub": replace(_LANES, lanes=12, hub=True),
    "forks": replace(_LANES, lanes=(1, 4), forks=(2, 4)),
    "opposed": replace(_LANES, lanes=(0, 2), opposed=(3, 5)),
    "overtaking": replace(_LANES, lanes=(0, 2), overtaking=(3, 5)),
    "mixed": _MIXED,
    "rare": replace(_LANES, share=(1, 100), vessels=15),
    "uneven": replace(_MIXED, share=(1, 20), field_sigma_m=(2500, 8000), lane_sigma_m=(80, 900)),
    "spread": replace(_MIXED, spread=(0.03, 0.3), weave=(0.02, 0.06), fields=(0, 1)),
    "many": replace(_LANES, lanes=(10, 14), opposed=(2, 4), ferries=(3, 6)),
    "offsets": Recipe(fields=8, spread=(0.06, 0.06), sheer_deg=3, weave=(0.001, 0.001)),
    # Births.
    "birth": replace(_MIXED, birth_s=120),
    "gradual": replace(_MIXED, birth_s=60, birth="gradual"),
    "partition": replace(_MIXED, birth_s=100, partition_s=(60, 240)),
    # Time.
    "tide": replace(_MIXED, tide=0.3),
    "weekend": replace(_MIXED, outage_s=(120, 63 * 3600)),
    "clock": replace(_MIXED, layouts=("overlapping",), wrong_clock_s=(2 * 3600, 3 * 86_400)),
    # Sensors.
    "noisy": replace(_MIXED, noise_m_s=(0.1, 1.2), noise_m=(5, 50), bias_m_s=0.1, clock_s=120),
    "slow": replace(_MIXED, report_hz=(1 / 60, 1 / 3)),
    "untracked": replace(_MIXED, tracked=0),
    "clutter": replace(_MIXED, clutter_hz=(0, 40), at_rest=30, track_life_s=(30, 600)),
    "radar": replace(
        _MIXED, tracked=0, noise_m_s=(0.3, 1.2), noise_m=(10, 50), clutter_hz=(10, 40), at_rest=30
    ),
    "ragged": replace(_MIXED, layouts=LAYOUTS[1:], blind=0.07),
    "biased": replace(_MIXED, layouts=("overlapping",), bias_m_s=0.1),
    # Craft that move. Hours pass before all have flown.
    "patrol": _MOVING,
    "overlap": replace(_MOVING, sight_m=3500, report_hz=(0.2, 1)),
    "roam": replace(_MOVING, motion="roam"),
    # A little of everything.
    "harbour": Recipe(
        fields=(0, 1),
        lanes=(1, 3),
        forks=(0, 1),
        opposed=(1, 3),
        overtaking=(0, 1),
        ferries=(1, 3),
        lane_sigma_m=(50, 500),
        field_sigma_m=(3000, 10_000),
        share=(1, 10),
        spread=(0.05, 0.18),
        vessels=15,
        birth_s=100,
        layouts=LAYOUTS,
        noise_m_s=(0.05, 0.6),
        bias_m_s=0.05,
        clock_s=5,
        report_hz=(0.1, 2),
        tracked=0.7,
        track_life_s=(120, 3600),
        blind=0.03,
        clutter_hz=(0, 5),
        at_rest=15,
    ),
}


def make_world(
    kind: str, seed: int, area: Area | None = None, sectors: int = 300, **knobs: Any
) -> World:
    """`knobs` replace fields of the kind's `Recipe`, as in `fields=8` or `birth_s=60`."""
    if kind not in KINDS:
        raise WakemapError(f"There is no world of kind {kind!r}. Choose from {', '.join(KINDS)}.")
    if unknown := knobs.keys() - {field.name for field in fields(Recipe)}:
        raise WakemapError(f"A world has no setting {', '.join(sorted(unknown))}.")
    if not 1 <= sectors <= MAX_SECTORS:
        raise WakemapError(f"A world has 1 to {MAX_SECTORS:,} sectors, not {sectors}.")
    if seed < 0:
        raise WakemapError(f"A world's seed is 0 or more, not {seed}.")
    try:
        recipe = msgspec.convert(vars(KINDS[kind]) | knobs, Recipe)
    except msgspec.ValidationError as error:
        raise WakemapError(f"A setting of the world is wrong: {error}.") from None
    return World(kind, recipe, seed, area or Area(), sectors)
