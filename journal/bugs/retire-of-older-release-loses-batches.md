# Retiring craft of an earlier release lost their batches

Found by an independent model that tested the operator's tools. In a mixed fleet, 1,500 of 3,000 rows, in silence.

**Cause.** They ignored the request to hand over.

**Fix.** They hand over once upgraded. Where three craft would be retired, the command refuses until then, or until
`--stolen`.

**Test.** `test_craft_of_an_earlier_release_are_not_retired_with_their_last_batches` in `tests/admin/test_restoring.py`.
