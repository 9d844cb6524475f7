# A long mend blocked its craft

An independent model that tested pieces saw no answer for 7 s, after a lost disk and 6,000 short feeds. We no longer had its script, and found two causes with 2,000 scattered repeats in the simulation.

**Causes.** For each head that might serve as the start, the mend compared every such head with the whole: 551 unions, and 17 s under a profiler. And the model added all pieces in one step.

**Fix.** Each head is compared once, which took 3.5 s under the profiler. Beyond 256 pieces, 128 are added at each tick, and the mend is made from those sums. Such a mend takes a few seconds longer.

**Left.** The comparisons are still one step, which grows with the square of the scattered repeats. With links of a weight of 12, for 288, that step makes 61,000 calls for 50 repeats, and 595,000 for 200 (`tests/replication/test_open_waits.py`).

**Test.** `test_a_mend_of_many_pieces_adds_a_share_at_a_time_while_batches_flow` in `tests/replication/test_pieces.py`.
