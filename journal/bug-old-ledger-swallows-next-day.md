# An old ledger took the next day's rows for its own

An independent model that tested the feed's fixes found it. 558 of a ferry's 720 were "saved earlier", and never sent.

**Cause.** The search for rows under other times took three equal positions for proof. At four decimals a ferry repeats most of its own.

**Fix.** 99% of a run's missing rows must be found, each once, and a table's by three shifts at most. A log that matches in large part is refused.

**Test.** `test_a_ferry_at_yesterdays_positions_is_not_taken_for_yesterdays_rows`.
