# A half-written line counted twice

An independent model that tested the clients found it. From another account, so did all before it.

**Cause.** Its last cell read as another vessel.

**Fix.** Rows are also known by the text that leads up to them. See [The same bytes](../same-bytes.md).

**Test.** `test_a_grown_file_adds_only_its_new_rows_with_this_ledger_or_another` in `tests/sensors/test_same_rows.py`.
