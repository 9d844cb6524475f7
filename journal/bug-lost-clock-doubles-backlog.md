# Clocks that lost time doubled a backlog

An independent model that tested the clients found it. All 30 s of it counted again.

**Cause.** Craft aged their kept marks by the wall clock.

**Fix.** They use uptime within one boot. A vessel under way is known by its mark alone, and dates those at rest. See [Shared AIS](shared-ais.md#knowing-a-report-without-its-age).

**Test.** `test_kept_marks_keep_their_ages_when_the_wall_clock_steps` in `tests/node/test_sharing.py`.
