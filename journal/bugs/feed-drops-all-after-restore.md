# A feed deleted every row once its fleet was restored

An independent model that tested administration found it. Each batch got 422, "batch N is not saved yet", and was deleted.

**Cause.** As for [a replaced craft](replaced-craft-makes-feed-drop-all.md).

**Fix.** A feed that rejects two batches in a row is left, and the rows are kept.

**Test.** `test_a_live_feed_goes_on_at_a_craft_that_no_longer_knows_its_feed` in `tests/sensors/test_no_row_lost.py`.
