# A client hung after a fork

An independent model that tested the clients found it. It never raised.

**Cause.** Its thread does not cross a fork.

**Fix.** It says so at once.

**Test.** `test_a_client_that_crosses_a_fork_says_so` in `tests/client/test_blocking.py`.
