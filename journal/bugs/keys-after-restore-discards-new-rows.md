# `keys` after a restore discarded the rows saved since

Found by an independent model that tested the operator's commands. It took 5,000 good rows off the map, and said nothing.

**Cause.** Every command handed over the folder's discards, also one that the restored craft had forgotten.

**Fix.** The craft keeps what it has saved since. [The design, its cost, and what is left.](../a-discard-that-returns.md)

**Test.** `test_keys_repeats_a_discard_after_a_restore_and_takes_no_later_row`, in `tests/admin/test_discarding.py`.
