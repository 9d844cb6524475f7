# A grown log with a late row counted twice

An independent model that tested the clients found it. 12,201 for 6,201, from another account.

**Cause.** The old rows had to be one slice in time.

**Fix.** Rows are also known by the text that leads up to them. See [The same bytes](../same-bytes.md).

**Test.** `test_a_grown_file_adds_only_its_new_rows_with_this_ledger_or_another` in `tests/sensors/test_same_rows.py`.
