# A backlog made 2,056 vessels of 20

An independent model that tested the answers found it. A row weighed the absolute gap to its track's last arrival. Each second of a track is now paid for once. See [Rows in any order, on any clock](../order-and-clocks.md).

**Test.** `tests/model/test_weights.py`.
