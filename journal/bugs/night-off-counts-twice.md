# A log with a night off counted twice

An independent model that tested the inputs found it. The first day's rows counted again.

**Cause.** As with [a better clock](grown-log-changes-clock-doubles.md).

**Fix.** The same.

**Test.** `test_a_grown_file_adds_only_its_new_rows_with_this_ledger_or_another` in `tests/sensors/test_same_rows.py`.
