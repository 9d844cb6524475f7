# Clocks that lost time doubled a backlog

An independent model that tested the clients found it. All 30 s of it counted again.

**Cause.** Craft aged their kept marks by the wall clock.

**Fix.** They use uptime within one boot. A vessel under way is known by its mark alone, and dates those at rest. See [Shared AIS](../shared-ais.md#knowing-a-report-without-its-age).

Where the feed's own machine had lost its clock, reports at rest had no age, and were sent without asking. They now get one that is years from any true age, so that it matches nothing, but that keeps their gaps.
A neighbour that the craft knows then dates them. Neighbours from another boot do not. Two such backlogs overlap by chance with odds of their length in 600 million seconds.

**Tests.** `test_kept_marks_keep_their_ages_when_the_wall_clock_steps` and `test_a_report_at_rest_is_dated_by_its_neighbours_after_a_reboot_that_lost_the_clock` in `tests/node/test_sharing.py`.
