# A hand-over was not believed while a keeper stayed

Found by an independent model that tried to break the new `retire`. An origin and one keeper were retired out of reach, and the other
keeper lost its disk. All came home, and 1 batch of 21 was counted.

**Cause.** Heirs took only summaries with two retired keepers.

**Fix.** They take all that a retired holder has published.

**Test.** `test_a_hand_over_makes_up_for_the_lost_disk_of_a_keeper_that_stays` and `test_a_keeper_that_has_handed_over_is_no_bad_disk`, in
`tests/replication/test_hand_over.py`.

**Cost.** [A thief is hindered only by `--stolen`.](../handing-over.md#what-a-thief-can-do)
