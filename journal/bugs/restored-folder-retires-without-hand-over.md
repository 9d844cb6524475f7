# A restored folder retired added craft without a hand-over

Found by an independent model that tested the operator's tools. 1,500 of 3,000 rows were counted.

**Cause.** The command listed the craft before it caught up.

**Fix.** It calls those that it has learned of, and they hand over by themselves anyway. [The
hand-over](../handing-over.md) has the design and its cost.

**Test.** `test_craft_out_of_reach_are_named_and_hand_over_when_they_return` in `tests/admin/test_retiring.py`.
