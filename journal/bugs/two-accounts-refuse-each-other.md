# Two accounts refused each other for good

An independent model that tested the clients found it. Each was told to finish the file at the other.

**Cause.** A refused run left its mark.

**Fix.** A run looks before it claims, and withdraws if it is refused after. See [The same bytes](../same-bytes.md).

**Test.** `test_an_unfinished_file_belongs_to_its_ledger_wherever_that_is` in `tests/sensors/test_same_rows.py`.
