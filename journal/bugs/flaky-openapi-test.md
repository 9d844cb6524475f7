# The tour of the API sometimes saw no 503 for a batch (K106)

A run of CI on a fresh machine found it. The product was right.

**Cause.** The test cut a craft off, and sent it 150 batches. Only a batch that is folded before the craft notices the cut is left `pending`. All others are rightly `refused`, with 429.
So the test raced the craft's pings.

|Pause between the cut and the calls|0 s|0.2 s|0.5 s|1 s|2 s|
|---|---|---|---|---|---|
|Replies with 503, of 150|1|1|0|0|0|

**Fix.** The tour also sends a call to a craft that did not make its feed. That always gets 503 `pending`, from the same lines of the handler. The crowd stays, and its replies are checked as before.

**Test.** `node/test_openapi.py`, `another_crafts_feed`.
