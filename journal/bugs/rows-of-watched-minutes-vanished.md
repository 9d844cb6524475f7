# Rows of minutes that were already watched vanished from their day

An independent model that tested past days found it. A caller without a watch sent nine minutes of one lane, and then the same minutes of a lane 4 km away. The second read 0 passages for 6, as unwatched.

**Cause.** A tally widened its guessed water only when a batch added time.

**Fix.** It widens the water on each day that the batch has rows of.

**Left.** If the tally of those minutes has been sealed in between, the new one has no time to give that water, and the lane still reads as unwatched.

**Test.** `history/test_what_was_seen.py`, `test_rows_without_a_watch_add_their_water_to_minutes_that_were_watched`.
