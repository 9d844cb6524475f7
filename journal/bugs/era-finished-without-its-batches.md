# An era was finished by a stream that did not hold its batches

Storm 47 with `--moves` found it: "003-8ea461.66563 at epoch 5, n = 2 does not hold what it has absorbed".

**Cause.** A stream finished an era once its craft had no stream left from before it. But another of the era's own streams had absorbed 13 such batches, and was still open. The count of finished
batches fell from 13 to 0, and stayed there. We had blamed the storm's two running copies; one craft and a partition are enough.

**Fix.** No other stream of the craft may hold a batch from before the era.

**The same mistake, nearby.** A stream that was closed for an heir which no copy had could be absorbed by any stream of the era. One did so in a batch that a partition left `pending`, the next did too, and the
batches counted twice. That exception is gone. The stream is closed again, by a term, for one new heir.

**Cost.** One more claim for such a stream.

**Tests.** The first two in `tests/replication/test_eras.py`, their mutants, and `ERA` in `models/rounds.pml`.
