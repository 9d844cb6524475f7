# A step of the clock doubled a backlog

An independent model that tested the clients found it. All 30 s of it counted again.

**Cause.** Ages were by the wall clock.

**Fix.** They are by uptime. A vessel under way is known by its mark alone, and dates those at rest. See [Shared AIS](../shared-ais.md#knowing-a-report-without-its-age).

**Test.** `test_an_age_is_by_uptime_and_across_a_reboot_by_a_wall_clock_that_can_be_right` in `tests/node/test_sharing.py`.
