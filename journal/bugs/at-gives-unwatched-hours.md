# `at` gave an hour that nobody had watched as known

Two independent models that tested the answers found it. The cause, the fix and its cost are in [each route's hours](../each-routes-hours.md).

**Test.** `tests/model/test_usual.py`, `test_an_hour_that_nobody_watched_is_not_watched`.
