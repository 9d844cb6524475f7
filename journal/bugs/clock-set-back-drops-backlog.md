# A clock that was set back dropped a backlog

An independent model that tested the clients found it. The only feed left 1,500 of 7,500 reports "to other craft".

**Cause.** Negative ages became 0, so a moored vessel's second report was taken for its first.

**Fix.** Ages are by uptime, and one that cannot be right matches nothing. See [Shared AIS](../shared-ais.md#knowing-a-report-without-its-age).

**Test.** `test_an_age_is_by_uptime_and_across_a_reboot_by_a_wall_clock_that_can_be_right` in `tests/node/test_sharing.py`.
