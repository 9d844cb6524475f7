"""The reader's tuned constants. `scripts/fit_join.py` fitted them; see `journal/routes.md`.

Odds are in nats. *Apart* is the squared distance between two pieces in units of their summed
reaches: two squares that abut are 6 apart. So one set serves sectors and lanes of any size.
"""

# A piece's process.
SPREAD_ALONG = 0.082
SPREAD_ACROSS = 0.016
"""The prior on its vessels' spread, as shares of the speed."""
BEND = 6e-5
"""The prior on its change of velocity, as a share of the speed a metre."""
MOST_VESSELS = 256
"""More would make any difference significant, and a steady lane would come apart in time."""
DISORDER = 0.068
"""A stream is half in *disorder* when its pieces' courses spread by so many radians."""

# Its reach.
AHEAD_M = 1400
ASIDE_M = 180
"""How far unseen traffic may lie from one vessel. Both shrink as a piece gains vessels."""
RIPE_M = 2000
"""A piece is half *ripe* when a vessel has had time to sail this far. Its gaps are then real."""
GLIMPSES = 400
"""But it is no riper than if each of its vessels had sailed so many times as far as was seen."""
RIPE_REACH = 0.3
"""The share of the squared reach that a ripe piece keeps."""
BLUR_M = 32
"""The least reach."""

# Which pieces are compared.
CLOSE = 12
ALIKE = 0.125
ALIKE_IN_DISORDER = 0.16
"""Close pieces, if their velocities' squared difference is under this share of their squares'.
Disorder adds the second."""
OVERLAP = 3.6
"""Pieces that are less apart than this, whatever their speeds."""
FAR = 50
"""Pieces that both have an open side."""

# The odds that two are one flow.
CONCENTRATION = 0.53
"""The odds of a new flow."""
WASSERSTEIN = 0.55
"""The weight of the squared distance between their processes."""
CURVATURE = 0.48
"""The share of an extrapolation that may be wrong."""
DENSITY = 4
"""The most that they lose by differing in traffic: a lane is not the field that runs with it."""
CHANCE_MATCH = 3.9
"""What a match loses by disorder."""
WORST = 50
"""The most that one pair can count against."""
FRIEND_VESSELS = 1.6
FOE_VESSELS = 7
"""A piece of this many vessels has half a say for, or against."""
EMPTINESS = 0.038
"""Odds lost for each vessel and each unit beyond close: busy lanes have no gaps."""
BUSY = 16
"""Vessels, beyond which a gap grows no less likely: nobody may be watching it."""
CLOSED_S = 3600
"""A piece that fell silent this long before another began is its friend only where they overlap."""

# Corners.
CORNER = 0.079
CORNER_SPEED = 6.5
CORNER_GAP = 1.3
"""The odds of facing ends. They fall to nothing at this squared difference in speed, in the
vessels' variances, and at this squared gap, in the pieces' margins."""

# Linking.
DOUBT = 0.26
BREADTH = 0.1
"""Weight added to every mean of odds, and for each piece: faint contacts come last."""
SEAM = 6
"""Nats by which two groups must pull towards each other, to be tried as one."""
MOST_PUSH = 5
"""They are not, if they also repel each other so many times as much."""

# Seating.
ALPHA = 0.35
ALPHA_IN_DISORDER = 0.1
"""The Dirichlet process's concentration, as a share of a group's own traffic."""
UNLIKE = 12
"""The squared distance at which a likeness reaches nothing. Two flows whose speeds are 1.8 times
apart, with a spread of a tenth, lie about there."""
RESOLUTION = 0.032
RESOLUTION_IN_DISORDER = 0.32
"""Added to the vessels' spread there, as a share of the speed."""

# Listing.
EVIDENCE = 22
"""Nats that list a group. In otherwise empty water, that takes a handful of vessels."""
CHANCE = 1.5
"""Seating gathers chance pieces, so disorder adds this many times the crowd's density."""
TELLING_VESSELS = 128
"""More in one piece add no evidence."""
VAGUE_M = 950
VAGUE_SPREAD = 0.38
"""A piece of few vessels is taken to be this large, in space and as a share of its speed."""
SHORTEST_M = 1000
"""A shorter group is a manoeuvre at a berth, or a hot spot of false returns."""
PASSES = 4
HEADWAY_M = 8000
"""A pattern needs so many passes, twice that in disorder, or a vessel in every so many metres."""

# Ids.
NEWCOMERS = 0.03
"""The vote, for their pattern's oldest stamp, of pieces that have adopted no id."""
SENIORITY = 3
"""The weight of that stamp among a pattern's ids: of two like sides, the older keeps its id."""

HALF_SAY = 100
BENT = 0.3
DRIFT = 0.1
RARITY = 1
SHAPE_VESSELS = 3
DENSITY = 0.7
WIDTH = 0.7
CLEAR = 1
INLINE = 7
APARTSHARE = 0.3
FREE = 14
OPPOSED = 50
MOST_SHIFT = 40
SHIFT0 = 0.03
SHIFT = 0.2
CORNER_SPEED = 0.06
CORNER_TURN = 0.8
CORNER_GAP = 0.06
CORNER_SHIFT = 0.2
CORNER_UNLIKE = 0.05
ONWARD = 1
CLOSES = 0.1
TURN = 2e-5
FAR = 80
WORST = 100
SHIFT = 0.16
HALF_SAY = 110
BENT = 0.22
DRIFT = 0.1
RARITY = 0.91
SHAPE_VESSELS = 3.8
DENSITY = 0.77
WIDTH = 0.56
CLEAR = 0.82
INLINE = 17
APARTSHARE = 1.4
FREE = 18
OPPOSED = 46
MOST_SHIFT = 47
SHIFT0 = 0.035
CORNER = 0.11
CORNER_SPEED = 0.042
CORNER_TURN = 1.1
CORNER_GAP = 0.1
CORNER_SHIFT = 0.089
CORNER_UNLIKE = 0.047
ONWARD = 0.92
CLOSES = 0.11
TURN = 1.4e-05
WORST = 250
SPREAD_ALONG = 0.096
SPREAD_ACROSS = 0.017
BEND = 5.9e-05
AHEAD_M = 1800
ASIDE_M = 180
CONCENTRATION = 0.88
WASSERSTEIN = 0.44
CURVATURE = 0.38
FRIEND_VESSELS = 1.5
FOE_VESSELS = 4.8
EMPTINESS = 0.025
DOUBT = 0.52
BREADTH = 0.11
ALPHA = 0.25
RIPE_M = 4000
RIPE_REACH = 0.36
EARLY = 1
LATE = 0
W0 = 1
W1 = 0
FLUX = 0
H_BORDER = 0
H_TURN = 0
H_HALF = 2
H_APART = 1
H_AREA = 1
H_SHIFT = 0
H_ONWARD = 0
H_POP = 1
H_SELF = 1
H_SPEED = 0
H_BLUR = 0
H_AHEAD = 0
PAD = 1
CLOSE1 = 12
ALLFAR = 0
UNFACED = 1
FARFOE = 1
MOVES = 1
CORNER = 1.5
W0 = 0.4
W1 = 1.5
FLUX = 0.4
ALIKE = 0.18
H_BLUR = 100
H_AHEAD = 0.5
H_SHIFT = 0.2
H_POP = 1.2
H_STEPS = 0
H_PEAK = 0
H_W = 0.5
H_GAMMA = 1
H_FINE = 0
H_MOVES = 0
