# A roll call never ended

An independent model that tested the fleet found it: 503 for good, naming healthy craft.

**Cause.** A tombstone was on disk, but its heir only in a checkpoint. With the heir's origin and keepers lost, the
caller waited for a summary that nobody had.

**Fix.** The heir is committed with the tombstone, so the batches survive too. An answer names every summary that its
craft has of the caller's streams, and the caller awaits only those.

**Test.** `test_an_heir_outlives_its_origin_its_keepers_and_every_checkpoint`. It replaces one that demanded the endless wait.

**Cost.** Every craft writes a whole summary for each absorption and finishing.
