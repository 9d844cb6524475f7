# Retiring the heirs lost what they had been handed

Found by an independent model that tested the operator's tools. `retire A`, then `retire B C D` in a split fleet: 3,000
of 3,500 rows.

**Cause.** A craft handed over only its own streams.

**Fix.** It hands over all retired craft's. [The hand-over](../handing-over.md) has the design and its cost.

**Test.** The storms of `tests/replication/test_hand_over.py`.
