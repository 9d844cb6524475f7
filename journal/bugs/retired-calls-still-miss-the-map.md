# A retired craft's calls miss the map after an unconfirmed discard (open)

Found by an independent model that tested the fixes to the administrator's commands. All 1,500 good rows of its calls in doubt went to `other`, if its discard had been `--late`, or 0.7.0 had given both discard and retirement. They are counted.

**Cause.** Only a command confirms a discard, and none reached the craft before it died.

**Lead, not tried.** The craft's card could show its generation, and `retire` could confirm from that.

**Test.** The expected failure `test_a_retired_crafts_calls_are_learned_after_a_late_discard_that_it_heard`.
