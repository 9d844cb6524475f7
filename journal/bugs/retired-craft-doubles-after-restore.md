# A retired craft doubled a batch after a restore

Found by an independent model that tested restores. All craft but one were restored, and that one was retired. Its sensor was told `absent`,
and saved the batch anew. The retired craft then handed over: three batches for two.

**Cause.** A claim took the word of keepers whose disks were copies, and the longer history was then put into its term.

**Fix.** A resignation says whether its keeper's disk was replaced without the origin answering the roll call. While that origin may
hand over, such keepers [bar the term](../handing-over.md#a-claim-that-skips-retired-craft) as retired ones do.

**Test.** `test_keepers_with_replaced_disks_call_nothing_absent_that_the_origin_may_hand_over`, in `tests/replication/test_hand_over.py`.

**Cost.** Such a batch gets `unknown` after 30 s. A resignation has one more byte.
