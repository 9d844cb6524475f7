# A forgotten discard came back by gossip, and took good rows

Found by the model that first mended `keys`, as the rest of that bug. A spare's disk or a fresh bundle spread the discard, and all that its restored craft had saved went to `other`.
So did the rows after a repeated discard, if a restore had undone two.
An independent model that tested the core showed it with one lost disk, beside two craft that had missed the discard: 800 good rows.

**Cause.** Rows from both sides of the discard were in one sum.

**Fix.** [The craft puts the later boots' pieces back.](../a-discard-that-returns.md)

**Tests.** `tests/admin/test_returning_discards.py`, `tests/node/test_sparing.py` and `tests/replication/test_discards.py`.
