"""The tuned constants of time: watches, pulses, silence, traffic and changes of speed.

Those of traffic were chosen by `wakemap score --ahead`: see journal/scoring-the-present-ahead.md.
"""

# A stream's watch.

GAP_S = 300
"""A stream watches through any gap in its rows up to this long. AIS may be silent for 180 s."""
QUIET_S = 12 * 3600
"""Water may lie empty for a night. So long a stream watches on, if it saw its vessels leave."""
FEW_VESSELS, FEW_SHARE = 2.0, 0.25
"""It saw them leave if these were left, and this share of its recent ones. A sensor that fails does
so with its usual number in sight."""
SAILED_M = 2000
"""It watches a square once its vessels have sailed this far in it; less in its first RECENT_S."""
SIGHT_M = 10_000
"""Rows that spread no farther may be one sensor's, which then watches the water between them."""
EMPTY_VESSELS = 0.1
"""With fewer under way, a stream has no traffic by which to show its water."""

# Its clock.

SLACK_S = 10
"""Times that differ by less are not out of order."""
DOUBTED_S = 8 * 86_400
"""No batch spans more, and a short one that lies so far ahead is not believed by itself."""
UNSET_T = 1e9
"""In 2001. Clocks that have not been set begin in 1970, 1980 or 2000."""
OUTRUN = 10
"""A short leap ahead was wrong if the run that it broke into goes on for so many times as long."""
BACKLOG_S = 3300
"""Rows that fill a longer gap at the pace of a live sensor are more likely in another time zone."""
ABREAST_S = 1200
"""A live sensor that trails another by less may be merely late, so it keeps its dates."""
OUTWEIGH = 1.25
"""A clock dates the stream once it has so many times the vessel time of the one that did."""
FENCE, MAJORITY_ROWS, THIN_S = 6, 8, 60
"""A gap of so many median deviations parts rows from their batch, if that has so many rows. One
whose deviation is more than the last is thin."""
SLIGHT = 0.6
"""A run with under this share of another's vessels cannot take the stream's time from it."""
POLL_S = 900
"""A source that is polled so seldom may still be live."""
PROOF = 2
"""Two clocks keep in step if they do so for this many times the slack that they are given."""
MOST_REPEATS = 16
"""A clock stands once its vessels have been measured more often at one time."""

# Pulses.

NOW_S = 20.0
"""The least memory of the fast pulse: a vessel tells little more until it is replaced."""
NOW_REPORTS = 3
"""It remembers at least so many of a vessel's reports."""
RECENT_S = 1800.0
"""That of the slow one. Two hours leave 2% of an old flow, and one shows 86% of a new one."""
PULSE_S = 32
"""Seconds between pulses. Half of it adds to the lag of the present."""
JUMP = 1.4
"""A pulse is sent at once if the stream's vessels have changed so many times over."""
PULSE_BANDS = {"usual": 1, "recent": 1, "recent_speed": 1}
"""By how many steps the slow parts of a pulse may be off."""

# Silence.

LEAST_SILENCE_S = 1800
"""Nothing is dormant sooner."""
EPISODE_S = 600
"""What happens within this time may be one event: a convoy, or a sensor's fault."""
RUN_PASSES, RUN_PAUSE = 32, 32
"""With fewer passes a flow has yet to show its timetable, and may pause for this many lives."""
TELLING_M = 15_000
"""A part of a flow is judged by itself only if it has held this much track."""
FORGETTING = 30
"""So many seconds of traffic take one second off the longest silence."""

# Traffic.

CREDIBILITY = (
    ("recent", "harbour", 1.0),
    ("recent", "pattern", 3.0),
    ("recent", "piece", 1.0),
    ("now", "pattern", 40.0),
    ("now", "harbour", 8.0),
)
"""The corrections in their order: a pulse, a level, and the vessels at which it counts by half."""

FALSE_ROWS, FALSE_SHARE = 200, 0.9
"""So many rows that form no track and no flow are false returns, if they are this share of their
stream's traffic. A flow among them would have opened a piece by then."""

# Speed.

STEADY_NATS = 4.0
"""The evidence that it takes to believe in any change of speed."""
DRIFTS = ((0.02, 0.0), (0.15, 0.0), (0.15, 0.03), (0.15, 0.1))
"""The changes of log speed to choose from: the deviation of a whole pattern's, and of a place's."""
DRIFT_LENGTH_M = 8000.0
"""Places this far apart change alike."""
MOST_KNOTS = 8
"""Along each side of a pattern. A larger one's changes are smoother."""
LEAST_LENGTH_M, LEAST_SPREAD = 200, 4e-4
"""A piece of one report has no length, and one of one vessel no variance of log speed."""
