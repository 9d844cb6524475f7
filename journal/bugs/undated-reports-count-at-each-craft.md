# Undated repeats counted at each craft

An independent model that tested the clients found it. 130 for 50, with no fault.

**Cause.** A repeat within 45 s had no mark.

**Fix.** Repeats take turns at a few marks. See [Shared AIS](../shared-ais.md#knowing-a-report-without-its-age).

**Test.** `test_undated_repeats_count_once_each_whenever_a_feed_began_to_hear_them` in `tests/node/test_sharing.py`.
