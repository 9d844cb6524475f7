# A retired craft's saved batch was called absent

An independent model found it, in the first form of answering for other craft's feeds. It was never released.

**Cause.** A keeper's term for a retired craft was taken as final, but a hand-over can lengthen it.

**Fix.** No `absent` while three or more craft are retired and any may still hand over. `retire --stolen` ends that wait.

**Test.** `test_a_batch_that_retired_craft_may_still_hand_over_stays_pending`.
