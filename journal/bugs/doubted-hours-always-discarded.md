# Hours that were only doubted always passed for discarded

A test of [the discard that returns](../a-discard-that-returns.md) found it, before any release.

**Cause.** Where a feed's ledger cannot say whether a batch came before a discard, the craft looks whether that batch's first and last time are still watched.
It took the entry's fourth field, an index, for a third time. No stay holds the year 1970, so every such batch was called discarded.

**Fix.** Only the two times are looked up.

**Test.** `admin/test_returning_discards.py`, `test_a_feed_is_not_told_that_the_hours_which_stay_were_discarded`.
