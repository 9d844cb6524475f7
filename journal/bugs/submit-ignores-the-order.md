# `submit` miscounted a frame that was ordered by vessel

An independent model that tested the clients found it. A gate in New York read under half of its crossings.

**Cause.** `send` sorted the rows by time, and `submit` had a path of its own.

**Fix.** One method cuts the batches for both. The cost is that the n-th future of an unsorted frame no longer has its n-th 200 rows, so each receipt names its `rows`. Refusing such frames would have been safe too, but they are ordinary input.

**Test.** `client/test_handing_over.py`, the test of the order of time.
