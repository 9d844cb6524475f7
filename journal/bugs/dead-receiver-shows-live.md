# A dead receiver showed as "Live"

An independent model that tested the map found it. Starting a feed turned "Sensors silent" green.

**Cause.** Its silence was counted from the start of the process.

**Fix.** The feed says whether it has heard a line. Until then the craft reports nothing, or after a minute the silence.

**Test.** `test_a_source_without_reports_says_what_it_gives` in `tests/sensors/test_no_row_lost.py`.
