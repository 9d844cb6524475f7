# A counted batch was called invalid

An independent model that tested the clients found it. Another craft took over the address before the reply came.

**Cause.** The last answer was believed, whatever went before.

**Fix.** After a doubt, a 400 leaves it `pending`.

**Test.** `test_a_batch_that_may_be_counted_is_never_called_invalid` in `tests/client/test_sensor.py`.
