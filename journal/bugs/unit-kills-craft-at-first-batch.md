# The unit killed a craft at its first batch

Found by an independent model that tested the operator's tools. Under `deploy/wakemap.service` a craft died of SIGSYS at
every batch.

**Cause.** Each retained batch asked `adjtimex` whether the clock was steered, and `@system-service` lacks that call. No
test ran under the unit.

**Fix.** The unit allows it, and under an older unit the craft does without. [Late discards](../late-discards.md) has the design and its cost.

**Test.** `tests/admin/test_units.py` runs craft and a feed under every restriction that the units state, and fails on a
setting that it does not know.
