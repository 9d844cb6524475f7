# `at` gave a night route 0.9 crossings for 6, and a morning's rush to both directions

Two independent models that tested the answers found it. The cause, the fix and its cost are in [each route's hours](../each-routes-hours.md).

**Test.** `tests/model/test_usual.py`, `test_each_direction_has_its_own_hours`.
