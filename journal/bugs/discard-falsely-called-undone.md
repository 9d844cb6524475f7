# `keys` called a sound discard undone

Found by an independent model that tested the fixes to the administrator's commands. Beyond a partition, another craft had been restored. `keys` there advised a second discard, which would have taken 5,000 good rows. No release had this.

**Cause.** The time at which batches reached a restored craft was taken for the time at which they were saved.

**Fix.** The folder notes the craft's recent boots when it confirms a discard. Only batches of another boot show that it has saved since a restore.
Times still decide for a boot older than all of those, and for a folder that has no such note. Taking the earliest time among the craft in reach would not help if only the restored one answered.

**Test.** `test_another_crafts_catching_up_is_no_sign_that_a_discard_was_undone`.
