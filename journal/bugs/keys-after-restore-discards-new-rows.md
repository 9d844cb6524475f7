# `keys` after a restore discarded the rows saved since

Found by an independent model that tested the operator's commands. It took 5,000 good rows off the map, and said nothing.

**Cause.** Every command handed over the folder's discards, also one that the restored craft had forgotten.

**Fix.** A command withdraws such a discard if its craft has saved since, and says so. [The design, its cost, and what is left.](../dating-a-discard.md)

**Test.** `test_keys_repeats_a_discard_after_a_restore_unless_that_takes_later_rows`, in `tests/admin/test_discarding.py`.
