# `at` gave a steady lane of 10 the timetable of its patrol, and 30 vessels at noon

An independent model that tested the answers found it. The cause, the fix and its cost are in [each route's hours](../each-routes-hours.md).

**Test.** `tests/model/test_usual.py`, `test_a_patrols_hours_are_not_its_lanes_even_once_its_stays_have_merged`.
