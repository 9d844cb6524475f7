# A discard misses a feed's backlog

Found by an independent model that tested the operator's tools. Reports that a live feed held at the command made a lane
afterwards.

**Cause.** A batch was dated at its fold. Its `t` will not do: that is the sensor's, and a file of last year that is fed after a
discard must be learned.

**Fix.** A live feed sends each row's `age_s`, and the craft only counts those from before the command.
[Which date it trusts.](../late-discards.md#a-backlog)

**Test.** `test_a_discard_takes_the_rows_that_a_feed_still_held` and the two after it, in `tests/node/test_late_discard.py`.

**Cost.** Eight bytes for each such row, in the call and among the retained rows.
