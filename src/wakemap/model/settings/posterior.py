"""The posterior's constants. `benchmarks/tune_posterior.py` scores a change to any of them."""

from typing import NamedTuple

# Each pattern's Gaussian processes.
KNOT_CELLS = 0.7
"""A lane's knots lie at least this many cell sizes apart: finer ones would fit noise."""
MAX_SQUARES = 450
"""They spread out until the pattern's cells lie in this many squares, which bounds a solve. At
320, a point among 12 wide fields costs 40% less and has up to 4% more error: see
journal/recursive-posterior.md."""
RANGE_M = 5000.0
"""The prior's length scale. Beyond it a field returns to the pattern's mean."""
SATURATION_S = 200_000.0
"""No cell weighs more than this much vessel time, since it is only a plane through its rows."""
SLOPE_FLOOR = 2.5e-5
"""The least error of a slope within tracks, in m/s a metre: about the step of its rounding."""
HASTE_PER_S = 2e-4
"""How fast a tide may change the log of all speeds."""
HASTE_NATS = -0.5, 2.0
"""The evidence at which such a change begins to be believed, and at which it wholly is."""
ALIKE = 5.0
"""So many rows share an error: a cell has four, and its vessels sail on into the next."""
BIAS_M_S = 0.12
"""A sensor's lasting error. It looks like a bend of the field, so it is assumed, not learned."""
UNRESOLVED, UNSURE_M_S = 0.015, 0.04
"""No traffic takes these from `mean_cov`: a share of the spread for detail within cells, and what
is left of that bias."""
SPREAD_TRUST_S = 1000.0
"""The vessel time at which a place's own spread counts as much as the pattern's."""
MOST_DRIFTED = 0.9
"""The present takes at most this much from the spread of speeds, as the work of past changes."""
MOST_FASTER = 1.3
"""No speed of the present is over this times the fastest cell's, or the fastest piece's now."""
SLOWEST_M_S, MOST_SCATTER = 0.1, 2.0
"""A cell that hardly moves would have any log speed, and any scatter as a share of its speed."""

# First guesses at the scales that a pattern then learns. Each is worth one observation.
SPREADS = 0.06, 0.03
"""How vessels differ, in log speed and in radians."""
SAME_M, SAME_S = 1000.0, 30.0
"""A vessel keeps its error for this much track, or for a young pattern's age plus this."""
SPEED_BEND_M, COURSE_BEND_M = 2500.0, 140.0
"""Speed's roughness is how much it varies in the pattern, over the first. The course's is the
second over the square of the knots' spacing, since narrow water bends sharply."""

# Footprints: where the next vessels of a cell will be.
ALONG = 3.0
"""Times the variance of its positions along its course, added so that a lane's cells blend."""
SIDEWAYS, ONWARD, BROAD = 0.3, 0.9, 4.0
"""Blurs across and along its course, in cell sizes, which shrink as tracks accumulate. A broad
pattern adds the third all round, since the gaps between its tracks are mostly chance."""
BLUR_M = 26.0
"""The least blur: about a vessel's length."""
CELL_M, WIDTHS_M = 1024.0, (3000.0, 5500.0)
"""In squares of a new cell's size, a lane is narrower than the first, and a field is wider."""
REACH_M, REACH_CELLS = 600.0, 4.0
"""Footprints end at this distance plus a cell size, and so many more while tracks are few. A longer
reach offers a thin pattern at more points, and makes each point weigh more cells."""
CORE_PASSES, BROAD_TAIL = 1.0, 0.5
"""A cell with so many tracks has half of its density in its core. A broad field's has this share
less, since its detail is chance."""
CORE_REACH, CORE_BLUR = 3.0, 0.5
"""A core ends so many deviations from its mean, and is blurred by so many steps of its grid."""
END_M = 1000.0
"""A lane's footprints end this far past its last cell, once a vessel could have sailed so far."""
LEAST_SHARE = 1e-4
"""A pattern with less of a point's traffic is not offered there."""

# Known water: how far beyond the measured traffic there are answers.
EXTENT = 2.0
"""Traffic was measured within this many standard deviations of a cell's centroid."""
NEAR_M = 300.0
"""The margin beyond that beside busy water."""
LONE_M = 400.0
"""What a lone track adds. It keeps answers within a kilometre of a measurement."""
BUSY_M = 200_000.0
"""Track within reach that halves what is added. Where many have sailed, a gap is no chance."""

# Untidy water, where vessels manoeuvre and one smooth field describes a pattern poorly. These were
# fitted to the log density of real vessels that the map had not seen.
TIDY, UNTIDY = 0.12, 0.2
"""The misfit at which parts begin, and take over. It is the geometric mean of how far cells' log
speeds lie from their field, and how many radians its course bends in a kilometre."""
MOST_UNTIDY = 0.95
"""The field always keeps the rest, so that a pattern with no cell close by has a weight."""
SECTORS = 8
"""Cells are pooled by pattern and by this many sectors of course. More only make more parts."""
LEAST_PAIR, LEAST_PART = 5e-4, 0.003
"""A cell or a pool with less of a point's traffic is not worth its work, nor a tail its bytes."""
FAINT_SHARE = 20 * LEAST_PAIR
"""With less of a point's traffic, all of a pattern's cells may be under LEAST_PAIR. The top speed
of the cells there is then that of other traffic, and does not bound it."""
SLOPE_FADE, SLOPE_DOUBT = 0.05, 0.25
"""For each unit of q: how a cell's slopes fade, and the share of their variance that is added."""
FEW_ALONG, FEW_ACROSS = 0.35, 0.1
"""The spread of speed and course, as shares of the speed, that a cell of no passes is given."""
FLOOR_M_S = 0.06
"""No part is narrower, since AIS gives speeds to a tenth of a knot."""
LEARNING = 0.33
"""The odds below fall with this power of the passes that a point has seen."""
REVERSED = 0.5
"""Vessels come back the way they went: the odds of meeting one on the opposite course."""
CORE = 0.7
"""The core of a pool has this share of its covariance, and its tails have the rest."""

FAST_M_S, HEADROOM = 15.0, 0.02
"""Any water may see a vessel of this speed, which is about that of a fast ferry. Parts reach
beyond it only as far as the cells around do, and this share more."""
DEVIATIONS, SKEW = 2.5, 0.4
"""A part reaches so many standard deviations. If that is too far, two thirds of it move up by this
share of one, and the rest down."""


class Tail(NamedTuple):
    """Heavy tails in log speed and course are made of Gaussians beside each core."""

    odds: float
    speed: float
    """Times the core's."""
    along: float
    """Its standard deviation along the course, as a share of the core's speed."""
    across: float
    """Times the variance across the course."""


TAILS = Tail(0.24, 0.5, 0.17, 0.17), Tail(0.16, 1.0, 1.3, 7.0)
"""A much slower vessel, and one of another kind altogether."""

# Traffic in no pattern.
STRAY_DOUBT = 0.25
"""Strays share no field, so their mean is given this share of their spread as its own."""
