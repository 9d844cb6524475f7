# A receipt's callback hung the sensor

An independent model that tested the clients found it. No later `send` returned.

**Cause.** Callbacks ran on the sensor's only thread.

**Fix.** They have a thread of their own.

**Test.** `test_a_receipt_cannot_be_cancelled_and_its_callback_may_send` in `tests/client/test_blocking.py`.
