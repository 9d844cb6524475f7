# A retired stream lived only in checkpoints

Found by an independent model that tested a fleet under faults. After its keepers were retired too, and checkpoints
deleted, 0 of 30 batches were counted.

**Cause.** Nothing replaced a retired stream's keepers.

**Fix.** Every ledger has such a stream. [The hand-over](../handing-over.md) has the design and its cost.

**Test.** `test_a_stream_outlives_all_its_holders_and_every_checkpoint` in `tests/replication/test_hand_over.py`.
