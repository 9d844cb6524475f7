# The independent checker missed lost weight, now and then

CI found it: a record from which a fortieth of the weight had been taken passed the rule on statistics.

**Cause.** The record comes from a real fleet, so it differs from run to run. If the lost disk strikes while a call is pending, its repeat can be answered `saved` with a null `n`, as the API allows.
That happened in 2 of about 120 recordings. The rule left such a batch out of the least weight, though it was saved. A batch of 70 rows or more then hid the doctoring.
The record of the failed run was not kept, so this is the one cause that was reproduced. A batch that weighs twice would have shown in the same way, and no recording had one, even with kills aimed at saves.

**Fix.** The checker is stricter: every batch that was called saved must be in the sums.

All doctorings were then tried on each recording, and one more failed once: it spoilt a read whose token a later read had used. It now adds a read.
Doctorings test the checker, and not the fleet, so they now use one kept record, which has such a batch. A fresh record is still checked against every rule in each run.

**Test.** `independent/test_independent.py`, the doctoring `weight_missing_beside_batches_saved_without_a_place`.
