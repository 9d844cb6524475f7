# An old ledger took the next day's rows for its own

An independent model that tested the feed's fixes found it. 558 of a ferry's 720 were "saved earlier", and never sent.

**Cause.** The search for rows under other times took three equal positions for proof. At four decimals a ferry repeats most of its own.

**Fix.** Such a match only refuses a file, and a table only if three shifts explain 99% of the run's missing rows.

**Test.** `test_a_ferry_at_yesterdays_positions_is_not_taken_for_yesterdays_rows`.
