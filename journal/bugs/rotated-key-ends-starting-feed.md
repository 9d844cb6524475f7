# A feed that started with an old key heard nothing

An independent model that tested the clients found it. Its service restarted it every second.

**Cause.** See [waiting at the start](feed-does-not-wait-at-start.md).

**Fix.** The same.

**Test.** `test_a_feed_waits_at_its_start_too` in `tests/sensors/test_no_row_lost.py`.
