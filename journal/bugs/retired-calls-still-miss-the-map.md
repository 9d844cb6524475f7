# A retired craft's calls missed the map after an unconfirmed discard

Found by an independent model that tested the fixes to the administrator's commands. All 1,500 good rows of its calls in doubt went to `other`, if its discard had been `--late`, or 0.7.0 had given both discard and retirement. They are counted.

**Cause.** Only a command confirms a discard, and none reached the craft before it died.

**Fix.** A feed's id carries its craft's generation, which proves that the craft had heard. A note on its card would cost airtime, and may not have spread when it dies.
A discard of 0.7.0 is taken as heard, since a second discard mends that mistake. Calls still go to `other` if their feed is older than a late discard, and the craft saved nothing after it heard.

**Test.** `test_a_retired_crafts_calls_are_learned_after_a_late_discard_that_it_heard`.
