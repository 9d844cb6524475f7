# Each start counted the autopilot's list again

An independent model that reviewed the code found it. Two restarts gave 75 measurements for 25 reports.

**Cause.** An autopilot repeats each report for ten minutes, and the memory of repeats ended with the process.

**Fix.** A live report that is older than the feed is skipped. So what the autopilot heard while no feeder ran is not counted, as with any other receiver. That time is not watched either.

**Test.** `readers/test_mavlink.py`.
