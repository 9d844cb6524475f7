# A log that gained a better clock counted twice

An independent model that tested the clients found it. All rows of its first version did.

**Cause.** Later lines dated them anew, and a fingerprint holds the time.

**Fix.** Rows are also known by the text that leads up to them. See [The same bytes](../same-bytes.md).

**Test.** `test_a_grown_file_adds_only_its_new_rows_with_this_ledger_or_another` in `tests/sensors/test_same_rows.py`.
