# Late scans without ids or a watch were paid for twice

An independent model that tested the core found it. Scans in the order that retries had left them read 12.7 vessels for 10.

**Cause.** A scan that overtakes others pays for the whole gap, so the late ones should weigh nothing. But `turns.made_up`, which is for tracks that take their neighbours' rows in a crowd, raised each to a whole turn.
The first guess was the sensor's interval, which reordering does inflate, from 1 s to 7 s. That adds only 1%, through first rows.

**Fix.** A row is not raised if it weighs nothing and its track has paid up to half a turn past its whole batch. No weight of a row with an id changes. The same run gives 10.2.

**Cost.** In a crowd whose tracks are fewer than its vessels, a late scan no longer makes up for that.

**Test.** `tests/model/test_retried_scans.py`, `test_late_scans_without_ids_or_a_watch_pay_for_no_second_twice`.
