# Two copies of a craft refused reads, and blamed others

An independent model found it. Each new card of one copy shows the other that its disk is old, so it calls the roll again.

**Fix.** The refusal is right, since the other copy may have saved batches ([the proof](../waits.md)). It now names the second copy and its address.

**Test.** `test_a_craft_that_runs_twice_says_so`, `test_two_running_copies_refuse_reads_until_one_is_stopped`.
