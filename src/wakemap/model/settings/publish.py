"""The tuned constants of the statistics and their publication."""

# Cells.

FIRST_LEVEL = 3
"""Traffic in empty water starts a cell of 2**3 leaves, 1,024 m. Twice that blurs lanes."""
SPLIT_NATS = 1.0
"""What four Gaussians must gain over one, in all,"""
SPLIT_NATS_A_PASS = 0.15
"""and for each pass, so that a cell which is good enough is not split however full it gets."""
CHANCE_NATS = 13.0
"""What chance gains over a cell's rows: half a nat for each further parameter of velocity."""
SPLIT_PASSES, RETRY_GROWTH = 0.5, 1.25
"""Trials cost time, so one waits for so many passes, and the next until the cell has grown so."""
PLACE_WORTH = 0.2
"""What a nat on where vessels are is worth, against one on how they move."""
OWN_SPEED, OWN_PASSES = 0.03, 8
"""The relative variance of a vessel's own speed that no split may fit, and passes that halve it."""
DETAIL, YOUNG_DETAIL = (1 / 32, 1 / 16), 0.25
"""Finer detail is chance, in cell sizes and in m/s. An empty cell adds the last to both."""

# Gossip.

REVIEW_S = 16
"""Seconds between reviews of a coarse body, unless there is news."""
SPEED_NEWS_STEPS = 1.5
"""Where pulses are rare, one goes at its usual time if the speeds are off by so many steps."""
FULL_NATS = 1.0
"""The dead-band of a full cell. It is seldom re-sent in any case, so it can afford a tight one."""
YOUNG_NATS, YOUNG_PASSES = 3.0, 20
"""What an empty cell's dead-band is wider by, and the passes that halve that."""
WEIGHT_NATS = 4.0
"""The dead-band of a cell's weight,"""
RUN_NATS = 2.0
"""and that of its slope within tracks."""
FULL_BAND_CELLS = 48
"""With fewer cells the dead-band narrows: they cost few bytes, and each matters more."""
LEAST_BAND = 0.25
"""It narrows to this share at most, or a lone cell would be sent at every review."""
BESIDE_M = 900.0
"""A new cell this near to a published one of its component is no news,"""
LEAST_PASSES = 0.25
"""and waits until it has this many passes."""
NEWS_BANDS = 8
"""In a review that is full, any other is as urgent as a cell that is off by so many dead-bands."""
SKETCH_M, SKETCH_SPREAD_M = 2048.0, 1200.0
"""The size of a sketch, and the greatest RMS radius of a piece that has only one. Readers would not
offer a wider one at its rim."""
ROUGHNESS = 0.025
"""The coarsest step of velocity in a cell with one pass, as a share of its speed."""
LEAN = 0.3
"""A cell's shape stays as it was rounded until it is this many steps past the middle."""
PROMPT_VESSELS = 8
"""A component's first vessels each matter to the listing, and are sent at once."""
COUNT_SLACK = 0.1
"""The share by which a component's count may be off."""
