# `at` gave 5.9 m/s for 7, with a standard error of 0.11

An independent model that tested the answers found it. The cause, the fix and its cost are in [each route's hours](../each-routes-hours.md).

**Test.** `tests/model/test_usual.py`, `test_speeds_follow_the_hour`.
