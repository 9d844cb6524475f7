# Small batches came back late, and not all

Found by an independent model that tested a fleet under faults. 120,000 of 140,000 rows, 47 s after the heal.

**Cause.** Both the pace and the limit went by batches.

**Fix.** Small batches share a record. [Late discards](../late-discards.md) has the design and its cost.

**Test.** `test_the_limit_is_in_rows_however_small_the_batches` in `tests/node/test_late_discard.py`.
