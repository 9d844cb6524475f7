# One batch of next year became the default report

An independent model that tested the operator's tools found it. After one batch that was dated a year ahead, `wakemap report` had a week of next year, and none of the fleet's.

**Cause.** The report and the page take their default days from `measured`, which ended at the last day with any row.

**Fix.** `measured` leaves out the days after today, unless the station has no others.

**Test.** `test_a_batch_of_next_year_is_not_the_last_day_that_was_measured` in `tests/history/test_real_stations.py`.
