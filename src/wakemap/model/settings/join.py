"""The reader's tuned constants. `scripts/fit_join.py` fitted them; see `journal/joining.md`.

Odds are in nats. *Apart* is the squared distance between two pieces in units of their summed
reaches: two squares that abut are 6 apart. So one set serves sectors and lanes of any size.
"""

# A piece's process.
SPREAD_ALONG = 0.066
SPREAD_ACROSS = 0.016
"""The prior on its vessels' spread, as shares of the speed."""
BEND_ALONG = 6.2e-5
BEND_ACROSS = 3.7e-5
"""The prior on its change of velocity, as shares of the speed a metre."""
BEND_RIPE = 0.07
"""And over a ripe piece's own length, since origins cut pieces short where the water winds."""
MOST_VESSELS = 256
"""More would make any difference significant, and a steady lane would come apart in time."""

# Its reach.
AHEAD_M = 1300
ASIDE_M = 240
"""How far unseen traffic may lie from one vessel. Both shrink as a piece gains vessels."""
RIPE_M = 3700
"""A piece is half *ripe* when a vessel has had time to sail this far. Its gaps are then real."""
RIPE_REACH = 0.23
"""The share of the squared reach that a ripe piece keeps."""
BLUR_M = 32
"""The least reach."""

# Which pieces are compared.
CLOSE = 12
ALIKE = 0.12
"""Close pieces, if their velocities' squared difference is under this share of their squares'."""
OVERLAP = 3.5
"""Pieces that are less apart than this, whatever their speeds."""
FAR = 50
"""Pieces that both have an open side."""

# The odds that two are one flow.
CONCENTRATION = 0.53
"""Alpha, of the Dirichlet process."""
WASSERSTEIN = 0.55
"""The weight of the squared distance between their processes."""
CURVATURE = 0.46
"""The share of an extrapolation that may be wrong."""
DENSITY = 3.6
"""The most that they lose by differing in traffic: a lane is not the field that runs with it."""
WORST = 50
"""The most that one pair can count against."""
FRIEND_VESSELS = 1.3
FOE_VESSELS = 6
"""A piece of this many vessels has half a say for, or against."""
GAP = 0.4
"""How much less of a say two ripe pieces have, once they are more than close."""
EMPTINESS = 0.025
"""Odds lost for each vessel and each unit beyond close: busy lanes have no gaps."""

# Open sides.
ONWARD = 1
"""A friend closes an end if it lies this many of the piece's standard deviations that way."""
CORNER = 0.09
CORNER_SPEED = 0.42
"""Alpha times the odds of facing ends, if their speeds differ by under this share of their sum."""
BRANCH = 5
BRANCH_GAP = 16
"""The odds against open flanks that face, across this many squared widths of water."""

# Time.
LOYALTY = 60
LOYAL_M = 50_000
"""Odds gained by close pieces that adopted one id: half, once a vessel could have sailed this far.
So a young map can mend its mistakes, and an old one keeps its ids."""
CLOSED_S = 3600
"""A piece that fell silent this long before another began is its friend only where they overlap."""

# Grouping.
DOUBT = 0.32
BREADTH = 0.1
"""Weight added to every mean of odds, and for each further piece: faint contacts come last."""
SEAM = 10
"""Nats by which two groups must pull towards each other, to be tried as one."""
SEAT_CONCENTRATION = 0.1
"""Alpha, as a share of a group's own traffic, when it is seated at a busier one on its water."""
BUSIER = 2
"""How many times busier that one must be."""
SEAT_DISTANCE = 14
"""The squared distance at which the weight for that reaches nothing. Two flows whose speeds are
1.8 times apart, with a spread of a tenth, lie just beyond it."""
RESOLUTION = 0.032
"""Added to the vessels' spread there, as a share of the speed."""

# Listing.
EVIDENCE = 13
"""Nats that list a group. In otherwise empty water, that takes six or seven vessels."""
CHANCE = 1.5
"""Pieces cut from a random crowd come out this many times denser than the crowd."""
SUREST = 19
"""No vessel counts for more than this ratio."""
FOUNDER = 0.62
"""How much of a piece's first vessel is no evidence: it defined the piece."""
EXPLAINED = 0.064
"""The share of a listed pattern's vessels that still count as the crowd."""
VAGUE_M = 1100
VAGUE_SPREAD = 0.34
"""A piece of few vessels is taken to be this large, in space and as a share of its speed."""
SHORTEST_M = 1000
"""A shorter group is a manoeuvre at a berth, or a hot spot of false returns."""
PASSES = 18
HEADWAY_M = 8000
"""A pattern needs at most so many passes, or a vessel in every so many metres."""
