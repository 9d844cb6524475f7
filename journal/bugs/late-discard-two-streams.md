# Later rows of an earlier stream stayed off the map

Found by an independent model that tested a fleet under faults. 1,000 of 7,000 were on it, until the craft saved again.

**Cause.** Only the stream in use could be amended.

**Fix.** Any can. [Late discards](../late-discards.md) has the design and its cost.

**Test.** `test_those_of_an_earlier_stream_come_back_without_a_batch` in `tests/node/test_late_discard.py`.
