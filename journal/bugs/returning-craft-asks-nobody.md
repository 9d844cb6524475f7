# A returning craft counted its backlog again

An independent model that tested the clients found it. 41 s doubled, once the other feed had stopped.

**Cause.** It saw no other feed, so it made no offers.

**Fix.** Witnesses remember which craft have had feeds. See [Shared AIS](../shared-ais.md#knowing-a-report-without-its-age).

**Test.** `test_a_backlog_is_offered_though_no_other_feed_runs_now` in `tests/node/test_sharing.py`.
