# A retired craft's feed stayed pending for good

Found by an independent model that tried to break the new `retire`. Once any three craft had been retired, only the craft that had
claimed a stream could say `absent`. All others waited for any craft that had yet to hand over, sunk ones too.

**Cause.** Whether a claim had its witnesses was only in its claimant's memory.

**Fix.** [A claim without them opens no term.](../handing-over.md#a-claim-that-skips-retired-craft)

**Test.** `test_every_craft_decides_the_feed_of_a_craft_that_is_retired_after_others` and `test_the_wait_for_an_island_that_is_sunk_ends`, in
`tests/replication/test_hand_over.py`.
