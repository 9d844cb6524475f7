# A `retire` that `keys` finished lost batches

Found by an independent model that tested the operator's tools. 100 to 250 saved rows were lost.

**Cause.** The retirement was recorded though the hand-over had failed, and `keys` made none.

**Fix.** The roster itself starts the hand-over. [The hand-over](../handing-over.md) has the design and its cost.

**Test.** `test_a_command_that_is_cut_short_is_finished_by_keys` in `tests/admin/test_retiring.py`.
