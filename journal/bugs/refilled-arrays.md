# A sensor that refilled its arrays saved the wrong rows

An independent model that tested the clients found it. All receipts said `saved`, but two lanes of 1,200 rows had 0 and 2,400.

**Cause.** A batch with `age_s` was encoded anew at each attempt, from a shallow copy.

**Fix.** A batch is encoded as it is handed over, and its ages are raised in those bytes. That costs one decoding for each attempt. Reading the code showed a relative: ages did not grow while a batch waited for room in the queue. They now grow from the same moment.

**Test.** `client/test_handing_over.py`, the first two tests and that of the queue.
