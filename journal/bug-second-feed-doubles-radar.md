# Two feeds doubled one radar

An independent model that tested the clients found it. `localhost` was not refused beside `127.0.0.1`: 200 targets for 100.

**Cause.** The lock was named by the spelling.

**Fix.** It is named by the resolved addresses. A feed for other craft is allowed, for its AIS, but skips the targets.

**Test.** `test_a_radar_that_two_feeds_read_for_different_craft_counts_once` in `tests/sensors/test_no_row_lost.py`.
