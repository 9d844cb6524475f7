# A feed deleted every row once its craft was replaced

An independent model that tested the clients found it. 0 of 800 later reports were counted, and the log said "Going on."

**Cause.** The sensor kept a feed that the new craft had not made, and the ledger deleted each `invalid` batch.

**Fix.** The batch is tried on a new feed, and `invalid` deletes nothing. See [A row's fate](../a-rows-fate.md).

**Test.** `test_a_live_feed_goes_on_at_a_craft_that_no_longer_knows_its_feed` in `tests/sensors/test_no_row_lost.py`.
