# A steady 4 Mbit/s could not export a grid

An independent model that tested the clients found it. "No reply within 5 s", while bytes flowed.

**Cause.** The timeout was on the whole call.

**Fix.** It is on each silence.

**Test.** `test_a_reply_may_take_any_time_while_it_keeps_coming` in `tests/client/test_operator.py`.
