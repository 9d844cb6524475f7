# After a discard had come back, a restart left one batch off the map

An independent model found it while it tested fixes of `discard`. A restored craft heard again of a discard, put its later rows back, and was restarted. Its next batch was saved and counted, but stayed in `other`: 200 of 1,200 rows, in five runs of five.

**Cause.** The craft puts rows back with [a call that has no rows](../a-discard-that-returns.md#only-once) and no watch. Its log of batches works out a plain batch's columns by dividing by its rows, so the replay after the restart failed.

**Fix.** A plain batch without rows has the five usual columns. Logs that are already written are read too.

**Test.** `tests/node/test_batch_log.py` now logs and replays such a batch.
