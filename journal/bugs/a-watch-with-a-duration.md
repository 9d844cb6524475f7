# A watch's `seconds` could not be a duration

An independent model that tested the client found it. A `pandas.Timedelta` raised `RecursionError`, and a `timedelta` was sent as text, which the craft refused. Columns took both.

**Fix.** `Table.of` turns a watch's `seconds` and `age_s` into numbers, as it does its `t`.

**Test.** `test_so_do_the_durations_of_a_watch` in `tests/client/test_handing_over.py`.
