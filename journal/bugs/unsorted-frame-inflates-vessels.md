# An unsorted frame inflated `vessels`

An independent model that tested the clients found it. The manual asks for no order.

**Cause.** A row weighs the time since its track's last.

**Fix.** `send` sorts by time. `submit` does not, since its receipts follow the rows as given.

**Test.** `test_rows_go_in_order_of_time_and_keep_their_own_states` in `tests/client/test_blocking.py`.
