# `Sensor` dropped `seconds`, and took durations for numbers

An independent model that tested the clients found it. A thinned lane read 10 vessels for 40. With `age_s` as a pandas duration, rows of two minutes were saved as 1,389 days old.

**Cause.** The client lacked that column, and cast any column to floats, which gives the ticks of a duration.

**Fix.** Both columns are passed on. Durations become seconds, in `AsyncSensor` too, and a date, duration or complex number in any other place is refused. The receipts of `submit` name unused columns. It has no cost.

**Test.** `client/test_handing_over.py`, the three tests of columns.
