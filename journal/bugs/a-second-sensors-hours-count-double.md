# A second sensor by day doubled `at` then, and made all time read 15 for 10

An independent model that tested the answers found it. The cause, the fix and its cost are in [each route's hours](../each-routes-hours.md).

**Test.** `tests/model/test_usual.py`, `test_the_hours_of_a_second_sensor_count_no_more_than_the_others`.
