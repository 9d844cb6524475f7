# A lone counter told no witness

An independent model that tested the clients found it. 52 s doubled.

**Cause.** After a restart it had seen no other feed.

**Fix.** Counted reports are always named, for 7 bytes each. See [Shared AIS](../shared-ais.md#knowing-a-report-without-its-age).

**Test.** `test_a_backlog_is_offered_though_no_other_feed_runs_now` in `tests/node/test_sharing.py`.
