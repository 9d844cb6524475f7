# A log with a drifting logger counted twice

An independent model that tested the inputs found it. 2,160 for 1,440.

**Cause.** As with [a better clock](grown-log-changes-clock-doubles.md).

**Fix.** The same.

**Test.** `test_a_grown_file_adds_only_its_new_rows_with_this_ledger_or_another` in `tests/sensors/test_same_rows.py`.
