# An interrupted file counted twice from another account

An independent model that tested the clients found it. The second sender's own mark hid the first's.

**Cause.** Marks were keyed by the file.

**Fix.** They are keyed by the run. See [The same bytes](../same-bytes.md).

**Test.** `test_a_growing_file_fed_from_two_ledgers_among_kills_counts_once` in `tests/sensors/test_same_rows.py`.
