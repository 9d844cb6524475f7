# `watch` went backwards

An independent model that tested the clients found it. After a read of 21 batches it yielded 1, from a cut-off craft.

**Cause.** It ignored what the session had read.

**Fix.** It makes a read before each connection, and yields nothing below the last read.

**Test.** `test_watch_shows_nothing_older_than_was_read` in `tests/client/test_operator.py`.
