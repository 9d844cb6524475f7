# A merge summed one watch several times

**[A later design](../scans-that-go-to-several-learners.md) mends what was left here.** The rest of this entry is as of 0.8.0.

An independent model that tested the core found it. A sensor sent each scan in three batches with one watch. Its craft was retired, and the calls in doubt were repeated at four others. After the merge it read 9.7 vessels for 12, and 138 watched seconds for 120.

**Cause.** Each craft's piece stated the watch, and `Kept.absorb` added their seconds.

**Fix.** Two overlapping stays of one source and water now come to no more than their common span. The same run gives 11.3 vessels and 120 s.

**Cost.** If the same rows are saved in two streams as different calls, their doubled watch no longer hides their doubled vessel time.

**Left.** A stay does not say which of its seconds were watched, so a sensor with breaks can still gain those. And 88 of those 120 rows stay in `other`, probably because no craft saw a track four times.
A body keeps no place for such rows, so a merge cannot put them back. They would have to be kept as traffic when `Hint.scattered` is set. That was not tried.

**Tests.** The last two of `tests/model/test_retried_scans.py`. The second is an expected failure.
