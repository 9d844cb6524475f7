"""The posterior's constants. `benchmarks/tune_posterior.py` scores a change to any of them."""

from typing import NamedTuple

# Each pattern's Gaussian processes.
KNOT_CELLS = 0.7
"""Knots lie at least this many cell sizes apart: finer ones would fit noise."""
MAX_SQUARES = 450
"""They spread out until the pattern's cells lie in this many squares, which bounds a solve. At
320, a point among 12 wide fields costs 40% less and has up to 4% more error: see
journal/recursive-posterior.md."""
RANGE_M = 5000.0
"""The prior's length scale. Beyond it a field returns to the pattern's mean."""
SATURATION_S = 200_000.0
"""No cell weighs more than this much vessel time, since it is only a plane through its rows."""
SAME_M, SAME_S = 1000.0, 30.0
"""At first guess this much track is one observation, or a young pattern's age plus this."""
ALIKE = 5.0
"""So many rows share an error: a cell has four, and its vessels sail on into the next."""
SLOPE_FLOOR = 2.5e-5
"""The least error of a slope within tracks, in m/s a metre."""


class Guess(NamedTuple):
    """A process's scales before they are learned. Each is worth one observation."""

    spread: float
    """How vessels differ, in log speed or radians."""
    roughness: float
    """How much the field bends, in the same units a metre."""
    undersmooth: float
    """Times the learned roughness. Cells on one track share errors, which would flatten speed."""


SPEED, COURSE = Guess(0.06, 3.6e-5, 1.8), Guess(0.03, 8e-5, 1.0)
SPREAD_TRUST_S = 1000.0
"""The vessel time at which a place's own spread counts as much as the pattern's."""
UNRESOLVED, BIAS_M_S = 0.015, 0.05
"""No traffic takes these from `mean_cov`: a share of the spread for detail within cells, and the
lasting error of a sensor, which the field follows where that sensor watches alone."""


class Footprint(NamedTuple):
    """Where the next vessels of a cell will be."""

    widen: float
    """Times the covariance of its past positions."""
    sideways: float
    """A blur, in cell sizes, that shrinks as tracks accumulate."""
    broad: float
    """More of that for a broad pattern, whose gaps between tracks are mostly chance."""
    onward: float
    """In cell sizes along the course, if the flow is straight."""
    turn: float
    """A cell whose course turns by this many radians has half that variance."""
    unseen_s_per_m: float
    """Vessel time added for each metre of the cell's size: that it exists is evidence too."""
    reach: float
    """Times the reach below."""


SMOOTH = Footprint(1.5, 0.5, 3.0, 1.2, 0.04, 0.02, 1.0)
"""For the patterns' shares in tidy water."""
SHARP = Footprint(2.2, 0.15, 0.0, 1.5, 0.001, 0.1, 3.0)
"""For parts: vessels that manoeuvre do so at fixed places."""
BLUR_M = 26.0
"""The least blur of either."""
BREADTH_M, FILLED = 1024.0, (0.3, 0.6)
"""A lane is in the first share of the squares around it, and a field in the second. They
have this size, or four times that, since a young field's tracks lie far apart."""
REACH_M = 800.0
"""Footprints fade out at this distance plus a cell size, or up to three if tracks are few."""
LEAST_SHARE = 1e-4
"""A pattern with less of a point's traffic is not offered there."""

# Known water: how far beyond the measured traffic there are answers.
EXTENT = 2.0
"""Traffic was measured within this many standard deviations of a cell's centroid."""
NEAR_M = 300.0
"""The margin beyond that beside busy water."""
YOUNG_S, LONE_M = (300.0, 900.0), (1300.0, 400.0)
"""A lone track adds the first while the map is young, since its gaps are chance. Then it adds the
second, which keeps answers within a kilometre of a measurement."""
BUSY_M = 200_000.0
"""Track within reach that halves what is added. Where many have sailed, a gap is no chance."""

# Untidy water, where vessels manoeuvre and one smooth field describes a pattern poorly.
TIDY, UNTIDY = 0.12, 0.2
"""The disorder at which parts begin, and take over. It is the geometric mean of how far cells' log
speeds lie from their field, and how many radians its course bends in a kilometre."""
MOST_UNTIDY = 0.9
"""The field always keeps the rest."""
SECTORS = 8
"""Cells are pooled by pattern and by this many sectors of course."""
LEAST_PAIR = 5e-4
"""A cell with less of a point's traffic gives no part."""
SLOPE_FADE, SLOPE_DOUBT = 0.04, 0.25
"""For each unit of q: how a cell's slopes fade, and the share of their variance that is added."""
CORE = 0.65
"""The core of a pool has this share of its covariance; the tails below have the rest."""
FEW_ALONG, FEW_ACROSS = 0.35, 0.1
"""The spread of speed and course, as shares of the speed, that a cell of no passes is given."""
FLOOR_M_S = 0.06
USUAL_PASSES, USUAL_M_S = 10.0, 4.0
"""Where the odds below hold. They fall with the fourth root of the passes seen, and those of the
tails with the square root of speed."""
REVERSED = 0.35
"""Vessels come back the way they went: the odds of meeting one on the opposite course."""


class Tail(NamedTuple):
    """Heavy tails in log speed and course are made of Gaussians beside each core."""

    odds: float
    speed: float
    """Times the core's."""
    along: float
    """Its standard deviation along the course, as a share of the core's speed."""
    across: float
    """Times the variance across the course."""
    floor_m_s: float


TAILS = (
    Tail(0.1, 1.0, 0.1, 0.8, 1.3),  # Manoeuvring.
    Tail(0.13, 0.5, 0.17, 0.17, 0.05),  # Much slower.
    Tail(0.08, 1.0, 0.8, 3.3, 0.05),  # At any speed.
    Tail(0.02, 1.0, 2.5, 20.0, 1.0),  # Of another kind altogether.
)
LEAST_PART = 0.003
"""A smaller share of a point's traffic is not worth a part of its own."""
MOST_NOVELTY = 0.03
"""The strays' share of all traffic, up to this, is kept for a vessel unlike any seen there."""
