# A receiver that had been silent showed half its vessels

An independent model that tested the feed found it: 19 to 25 for 44.6, for 40 s after a silence of 80 s.

**Cause.** A second of live AIS holds a tenth of the vessels. So the first batch after a gap looked like a slight second sensor, with no id of the last batch, and was
laid before the gap. Nine seconds later such an id did come, and began a third book. The books' shares were each taken with their own memory, and did not add up.
The seeded mixes had missed it, since each of their batches holds nearly every vessel.

**Fix.** A run remembers the ids of its last 200 rows, and one that resumes with any of them is not slight. An offset that was only presumed parts no run. All shares
have one memory. Forty mixes with batches of 3 s then had three errors, all of [a lane that opened during turns](new-lane-during-turns-reads-low.md).

**Test.** `tests/model/test_hand_overs.py`, with gaps of 30 to 980 s.
