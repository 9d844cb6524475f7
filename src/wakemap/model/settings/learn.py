"""The origin's tuned constants. `journal/learning.md` has what each group gains."""

# Tracks.
MANOEUVRE = 0.005
"""How far a vessel's velocity wanders in a second, as a share of its speed."""
STEADY_S = 10.0
"""Beyond this the wandering grows with the wait, not with its root: vessels hold a turn."""
GAP_S = 600.0
"""A longer silence ends a track. A moored vessel's AIS reports every three minutes."""
PATIENCE = 20.0
"""Without ids, a track ends after this many of its usual intervals."""
LEAST_GAIN = -2.0
"""Nats. Without ids, a row that fits every track worse than this starts its own."""
LOG_NEWCOMERS = -12.0
"""A generous rate of new vessels, a second, m^2 and (m/s)^2. A row with a new id continues a track
that fits it better."""
LOG_UNFOLLOWED = -15.0
"""Vessels without a track yet, a m^2 and (m/s)^2. Where false returns are fewer, a track would else
take its neighbours' rows."""
CLUTTER_DOUBT = 1.5
"""Nats. With none, a noisy radar confirms four times as many false returns."""
SURE = 10.0
"""Nats of track score that show a vessel, and no chain of false returns."""
CONFIRMED_HITS = 4
"""Rows that it takes besides."""
ID_GAIN = 3.34
"""The least that a row gains by a believed id, so that four confirm a vessel."""
WORST_NOISE = 100.0, 1.5
"""Metres and m/s. With no vessel in sight, a patch of false returns passes for a noisy one."""
NOISIER, NOISE_ROWS = 5.0, 30.0
"""A track has a noise of its own if, over so many rows, that has so many times its sensor's
variance."""
NOISE_S = 25.0
"""Between rows that are farther apart, a vessel may really stop and go again."""
QUIET_BATCHES = 10_000
"""For about this long without vessels, a sensor is still known to give tracks."""
SLOW_S = 10.0
"""A sensor that reports less often may see a vessel too few times to confirm it."""
LONE_SHARE, FEW_LONE = 0.1, 3
"""It has false plots if its ids that came once exceed this share of its others, and this number."""
LONG_HITS = 6
"""Unless most tracks under way have so many rows, a true vessel may cross its water in one."""
MOSTLY_FOLLOWED = 0.4
"""With fewer of its rows on a track it is at fault as a whole. Its rows then get pieces of their
own, which fall dormant once it is mended."""
SLOW_NOISE = 0.15
"""m/s. What such a sensor's rows differ by beyond this is manoeuvres, so it moors no vessel."""
JUMP_M, JUMP_SHARE, JUMP_M_S = 400.0, 0.7, 3.0
"""An id is another vessel's if it is off by JUMP_M + (JUMP_SHARE speed + JUMP_M_S) wait."""
CHANCE_ROWS = 20
"""Unconfirmed rows are traffic if their course has twice the usual number, and this many more."""
TURN_SHARE, TURN_NOISE = 0.2, 30.0
"""An atom ends when its velocity changes by this share, and this many variances of noise."""
MOVING_M_S = 0.5
"""A knot. Slower atoms are only counted."""

# The restaurant.
LOG_CONCENTRATION = 3.0
"""log alpha, of the Dirichlet process."""
GROWN_GAIN, GROWN_ATOMS = 11.0, 5.0
"""Nats that a large table gets for its other seatings. One of so many atoms gets nearly half."""
STEADIER = 0.6
"""A lane's spread of course, and the bends of its speed, are expected to be this much smaller."""
TIDY_SPREADS, FEW_ATOMS = (0.045, 0.06), (40, 120)
"""Both fade between these spreads of course, and these usual sizes of a table. They would cut a
harbour into scraps, and a busy lane into slices."""
WINDOW = 400.0
"""Atoms. A piece's popularity is its share of the traffic times this, and so is at most this."""
TAIL_POWER = 1.5
"""Of the Wasserstein weight. This is Cauchy's tail, heavier than that of any real lane."""
TAIL_END = 0.45
"""It ends where velocities differ by this share: at 26 degrees, or 1.8 times the speed."""
TIDE = 0.15
"""The share by which a whole flow's speed may change in time, and it still be one flow."""
TIDE_ATOMS = 150.0
"""A piece of this many atoms is taken to have seen half of that variance."""
MOST_TIDE, TIDE_COURSE = 1.8, 0.25
"""Two tables may be one flow at two tides if their speeds are within this factor, and their courses
within so many radians. A sensor that gives knots for m/s is beyond that."""
IN_TURN, MISSED_TURNS = 0.5, 10.0
"""They take turns if their vessels alternate under this share as often as mixed ones would. So many
missed turns halve the weight of their mean speeds."""
SHIFT_EVERY_S, SHIFT_WINDOW_S, SHIFT_ATOMS = 100.0, 300.0, 3
"""A tide's shift of speeds is estimated so often, from the atoms of so long, if a course has so
many. Each estimate costs about a twelfth of a fold."""
SHIFT_SPREAD = 0.09
"""None is where courses spread by more radians. A harbour's mix of vessels would pass for one."""
SHIFT_NATS = 4.0
"""The evidence for a shift that is neither the last one nor none."""
SHIFT_OUTLIERS = 0.3
"""The likelihood of a speed that fits no table, where a good fit has about 10. So one odd vessel
shows no shift."""
DRIFT_SPREAD, CALM_SPREAD = 3.0, 0.08
"""A body's `drift` shows from a third to all of the spread that a tide has added. So much times it
is taken out, but that leaves this much."""
MISSED = 20.0
"""A piece is asleep once it has missed this many of the atoms that its rate made likely."""
WAKING_ATOMS = 5
"""So many wake it. They gather at a table of their own, which then merges with it."""
STAY = 1.5
"""Nats that an atom must gain by moving, since each move costs radio bytes."""
SPLIT_GAIN = 2.0
"""The same for a split."""
BIRTH_GAIN = 8.0
"""Nats over false returns that a crowd of untracked rows needs to open a piece."""
SWEEP_EVERY = 16
"""Batches between reseating all atoms, while few are new. A young mixture sweeps more often."""
FEW_NEWS, NEWS_SHARE = 3, 0.1
"""So does one with more new atoms than both: a lane that opens must be listed within seconds."""

# The base measure. Each scale is learned, under a log-normal prior and between bounds:
# the spread of vessels along and across the flow (shares of the speed), the change of velocity
# along and across it (shares of the speed a metre), and a piece's length and width (metres).
TYPICAL = (0.08, 0.04, 1 / 5000, 1 / 6000, 1000.0, 250.0)
DOUBT = (0.5, 0.5, 0.8, 0.6, 0.7, 0.5)
LEAST = (0.02, 0.015, 1 / 30_000, 1 / 30_000, 100.0, 40.0)
MOST = (0.2, 0.08, 1 / 1000, 1 / 2000, 6000.0, 2000.0)
SPREAD_DOF, SIZE_DOF = 6.0, 3.0
"""How many vessels the priors on a piece's spread and on its size are worth."""
