# Replays, and sources that passed for one, gave wrong numbers of vessels

Two independent models found these, one that tested the feeder and one that tested the answers.

| How it showed | Cause | Fix |
|---|---|---|
| An autopilot's list of moored vessels gave 14 vessels for 20, and its backlog escaped a `discard` | One burst of old reports made a replay for 200 s | `pace.py` judges the last half minute, at every step. First reports at a start, one leap, and rows that fill a pause show nothing |
| A piped log of four days gave 32 for 8 | Its watch was cut to a day, and shared evenly among its batches | A replay is cut every six hours, and each batch watches up to its own last row |
| Piped quiet water gave a gate of 9.4 for 2 | Any gap of over 120 s passed for a step of the clock | A replay has a file's rules for outages, and for what a row stands for |
| AIS with a report every three minutes gave 13 for 20 | No row stood for more than 120 s | It stands for its vessel's interval, if that is longer |
| Two receivers with clocks 30 s apart, or one late link, gave 37 to 41 for 20 | An older report set its vessel's time back, so the next paid the gap again | A vessel's reports never stand for more than the time listened |

Never setting a vessel's time back would have been simpler for the last. But a clock that steps back would then pay nothing until it had caught up.

**Left.** A late link still lengthens each voyage by its delay. A true replay's backlog has no ages, so it escapes a `discard`. Its first scan is dated now if it comes alone.

**Tests.** In `tests/feeder/test_watching.py`: `test_a_replay_of_days_watches_as_a_file_does`, the cases of clocks in `test_vessel_time_and_watched_time_keep_step`, and the three tests around the first.
