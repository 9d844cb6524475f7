# An old feed was told `unknown`, and a repeat another batch's place

An independent model that tested the fleet found both. A fresh batch was dropped on that word.

**Cause.** A summary lists 64 feeds, each with only its latest batch.

**Fix.** The ledger remembers 4,096 feeds that left the table, and 1,024 runs of batches (`saving/history.py`). Both are
read off published summaries. Noting what this craft folded would have been simpler, but an old disk would then say
`absent` of a counted batch. A place that is forgotten is null.

**Test.** `test_a_feed_that_left_the_table_is_still_answered_truly`, `test_a_repeat_is_told_its_own_place`. Every checker now demands the batch's own place.

**Cost.** Up to 2 KB in a commit that happens anyway, whenever the feed changes. A record for each fact, without
a limit of 128 boots, failed the tests that the ledger levels off. After a lost disk, feeds beyond the 64 are still `unknown`.
