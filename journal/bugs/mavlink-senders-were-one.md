# Two MAVLink systems, or two clocks, were taken for one

An independent model that reviewed the code found it. All 36 radar targets were placed from another boat, 3 km off. A companion computer's clock misdated 24 of 60 rows. Another model found 145 rows two days early, from an autopilot whose clock was set late.

**Cause.** The first system heard was the craft for good, and every `SYSTEM_TIME` was one clock of the best rank.

**Fix.** The craft is chosen anew at each position, and none is chosen while that would be a guess: targets are then skipped, and the message names `--mavlink-system`. A target that comes before the second vehicle's first position is still placed from the first. Each component has its own clock. One that steps into agreement with the log's stamps is dismissed, and the log is read again.

**Test.** `readers/test_mavlink.py`.
