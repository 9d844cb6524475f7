# `feed` did not wait at its start

An independent model that tested the clients found it. It exited after 5 s without a craft, and at once with an old key.

**Cause.** Finding the fleet had its own patience, and took 401 for final.

**Fix.** It waits as it does later. So a mistyped address or key file now shows as "Waiting", and not as an exit.

**Test.** `test_a_feed_waits_at_its_start_too` in `tests/sensors/test_no_row_lost.py`.
