# A restored craft answered without its own batches

An independent model that tested the fleet found it: 10 of 30. The manual called it unavoidable, but its proof holds only for an image.

**Fix, tests and cost.** See [A restore, and its era](../a-restore-and-its-era.md#telling-a-copy). The fault runs and the
independent checker no longer excuse such a read.
