# A retired craft's saved batch was called absent

An independent model found it, in the first form of answering for other craft's feeds. It was never released.

**Cause.** A keeper's term for a retired craft was taken as final, but a hand-over can lengthen it.

**Fix.** Once three craft are retired, a craft says `absent` only after a claim of its own, in which every term had its
witnesses. Otherwise the batch is `pending` while any craft may hand over, and then `unknown`. The first fix said `absent`
then. The same model broke that: craft that stay, beyond a cut, may have the longer history.

**Test.** `test_a_batch_that_retired_craft_may_still_hand_over_stays_pending`, `test_a_batch_that_craft_beyond_a_cut_may_count_is_not_absent`.
