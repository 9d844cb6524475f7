# A stale keeper undid a hand-over

Found by an independent model that tested the operator's tools. After a heal, reads went from 60 batches to 11 for good.

**Cause.** A keeper across the cut skipped the retired keepers, and opened a later term with the tail that it held.

**Fix.** The longer history goes on in that term. [The hand-over](../handing-over.md) has the design and its cost.

**Test.** `test_a_term_that_a_keeper_opened_meanwhile_hides_no_batch` in `tests/replication/test_hand_over.py`.
