# A cancelled batch still counted

An independent model that tested the clients found it. `cancel()` returned True, so the rows were sent elsewhere too.

**Cause.** Only the wait was cancelled.

**Fix.** It returns False.

**Test.** `test_a_receipt_cannot_be_cancelled_and_its_callback_may_send` in `tests/client/test_blocking.py`.
