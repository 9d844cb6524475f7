# Two feeds doubled one radar

An independent model that tested the clients found it. `localhost` was not refused beside `127.0.0.1`: 200 targets for 100.

**Cause.** The lock was named by the spelling.

**Fix.** It is named by the resolved addresses. A feed for other craft is allowed, for its AIS, but skips the targets.

A second model found two faults in that lock. It ignored `--sender`, so with two radars on one broadcast address, one was dropped for good. And it told fleets apart by their key, so after a rotation both feeds sent the targets.
It is now for each sending host, and also by the fleet's id, which a feed remembers from its last run. Only a feed that has never met its fleet goes by the key alone.

**Tests.** `test_a_radar_that_two_feeds_read_for_different_craft_counts_once` and the two after it, in `tests/sensors/test_no_row_lost.py`.
