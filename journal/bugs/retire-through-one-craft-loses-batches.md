# `retire --api ONE` lost batches

Found by an independent model that tested a fleet under faults. With no fault, 1 to 18 saved batches of busy craft were
never counted.

**Cause.** Only craft in `--api` were asked to hand over.

**Fix.** They hand over by their links. [The hand-over](../handing-over.md) has the design and its cost.

**Test.** `test_busy_craft_that_are_retired_through_another_lose_nothing` in `tests/replication/test_hand_over.py`.
