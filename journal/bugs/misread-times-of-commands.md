# Commands misread two ways to write a time

An independent model that tested inputs found it. `--at "Monday 20.45"` meant 20:00, and `--since` in milliseconds listed nothing.

**Cause.** Python takes digits after a full stop for a fraction of a second, even after the hour. No number was too large.

**Fix.** Both are refused, with the forms that work. It has no cost.

**Test.** `questions/test_times.py`.
