# Good calls of a retired craft missed the map after an earlier discard

Found by an independent model that tested the operator's commands. All 1,500 rows that another craft saved for it went to `other`.

**Cause.** They were folded in the generation of its last body, which was from before the discard.

**Fix.** They are folded in the roster's generation, if the craft had confirmed that discard. [The design, its cost, and what is left.](../dating-a-discard.md)

**Test.** `test_calls_that_another_saves_for_a_retired_craft_are_taken_only_by_a_later_discard`, in `tests/admin/test_discarding.py`.
