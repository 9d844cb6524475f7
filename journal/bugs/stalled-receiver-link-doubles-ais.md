# A stalled link doubled shared AIS

An independent model that tested the clients found it. Every report that had waited over 30 s counted twice.

**Cause.** A report's identity rested on its age.

**Fix.** A vessel under way is known by its mark alone, and dates those at rest. See [Shared AIS](../shared-ais.md#knowing-a-report-without-its-age).

**Test.** `test_reports_that_a_stall_held_up_are_known_by_what_they_say_or_their_neighbours` in `tests/node/test_sharing.py`.
