# A killed `retire` stopped saves

Found by an independent model that tested a fleet under faults. Craft that were never retired saved nothing for 59 s,
and as an island never again.

**Cause.** The hand-over came before the signing, and left a state that only a roster ended.

**Fix.** That state is gone: a craft is retired or it is not. [The hand-over](../handing-over.md) has the design and its
cost.

The first script now fails, since the command that it kills has already retired the craft.

**Test.** The storms of `tests/replication/test_hand_over.py`.
