"""The tuned constants of the statistics, their publication, and time."""

# Cells.

FIRST_LEVEL = 3
"""Traffic in empty water starts a cell of 2**3 leaves, 1,024 m. Twice that blurs lanes."""
SPLIT_NATS = 1.0
"""What four Gaussians must gain over one, in all,"""
SPLIT_NATS_A_PASS = 0.15
"""and for each pass, so that a cell which is good enough is not split however full it gets."""
PLACE_WORTH = 0.2
"""What a nat on where vessels are is worth, against one on how they move."""
OWN_SPEED = 0.03
"""The variance of a vessel's own speed, as a share of its square, that a split may not fit."""

# Gossip.

REVIEW_S = 16
"""Seconds between reviews of a coarse body, unless there is news."""
PULSE_S = 32
"""Seconds between pulses. Half of it adds to the lag of the present."""
PULSE_BANDS = {"usual": 1, "recent": 1, "recent_speed": 1, "drift": 0}
"""By how many steps the slow parts of a pulse may be off."""
FULL_NATS = 1.0
"""The dead-band of a full cell. It is seldom re-sent in any case, so it can afford a tight one."""
YOUNG_NATS = 3.0
"""What an empty cell's dead-band is wider by."""
WEIGHT_NATS = 4.0
"""The dead-band of a cell's weight,"""
RUN_NATS = 2.0
"""and that of its slope within tracks."""
FULL_BAND_CELLS = 48
"""With fewer cells the dead-band narrows: they cost few bytes, and each matters more."""
BESIDE_M = 900.0
"""A new cell this near to a published one of its component is no news,"""
LEAST_PASSES = 0.25
"""and waits until it has this many passes."""
ROUGHNESS = 0.025
"""The coarsest step of velocity in a cell with one pass, as a share of its speed."""
LEAN = 0.3
"""A cell's shape stays as it was rounded until it is this many steps past the middle."""
COUNT_SLACK = 0.1
"""The share by which a component's count may be off."""

# Time.

NOW_S = 20.0
"""The memory of the fast pulse, in seconds: a vessel tells little more until it is replaced."""
RECENT_S = 1800.0
"""That of the slow one. Two hours leave 2% of an old flow, and one shows 86% of a new one."""
LEAP_S = 300
"""A batch whose time is farther off than this waits for a second one to confirm it."""
LONGEST_SILENCE_S = 8 * 86_400
"""A timetable has no longer pause. Beyond it, a flow had closed or a clock was wrong."""
LEAST_SILENCE_S = 1800
"""Nothing is dormant sooner."""
FIRST_PAUSE_S = 12 * 3600
"""Nor is a flow sooner than this, if it outlasted three episodes"""
RUN_VESSELS = 32
"""with fewer vessels than these: a ferry's first run, which has yet to show its timetable."""
EPISODE_S = 600
"""What happens within this time may be one event: a convoy, or a sensor's fault."""
TELLING_M = 10_000
"""Cells that fell silent together are dormant only if they held this much track in all,"""
TELLING_VESSELS = 8
"""and a piece by itself only if it had this many vessels."""
TRAFFIC_SIGMAS = 3.0
"""Traffic is taken to be as usual until it is off by this many standard deviations."""
LEAST_TRAFFIC = 0.02
"""The share of its usual traffic to expect of a flow that is silent, but not dormant."""
MISSED_VESSELS = 10, 40
PAUSED_TRAFFIC = 0.25
"""As a silent flow misses so many vessels, its traffic falls to this share of what its pulses say.
With less, a ferry would not be offered where it crosses a busy lane."""
STEADY_NATS = 4.0
"""The evidence that it takes to believe in any change of speed."""
DRIFTS = ((0.02, 0.0), (0.15, 0.0), (0.15, 0.03), (0.15, 0.1))
"""The changes of log speed to choose from: the deviation of a whole pattern's, and of a place's."""
STEADY_PER_S = 3e-6
"""The change of log speed in a second at which slopes within tracks count half."""
DRIFT_LENGTH_M = 8000.0
"""Places this far apart change alike."""
