# A clone doubled an interrupted file

An independent model that tested the clients found it. It took the other machine's mark for its own.

**Cause.** A sender was its host name and folder.

**Fix.** A claim is a random number, which the ledger has first. See [The same bytes](../same-bytes.md).

**Test.** `test_an_unfinished_file_belongs_to_its_ledger_wherever_that_is` in `tests/sensors/test_same_rows.py`.
