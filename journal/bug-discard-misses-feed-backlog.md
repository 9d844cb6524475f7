# A discard misses a feed's backlog (open)

Found by an independent model that tested the operator's tools. Reports that a live feed held at the command made a lane
afterwards.

**Cause.** A batch is dated at its fold. Its `t` is the sensor's, and a file of last year that is fed after a discard
must be learned.

**Fix.** None was built. A feed would have to send each batch's age, and the craft only count what is older than the
command. The manual says to empty the backlog first.

**Test.** `test_a_discard_takes_the_rows_that_a_feed_still_held` in `tests/node/test_late_discard.py` is expected to
fail.
