# A renamed host was refused its own file

An independent model that tested the clients found it. For good.

**Cause.** As for [a clone](same-host-name-doubles-file.md).

**Fix.** The same.

**Test.** `test_an_unfinished_file_belongs_to_its_ledger_wherever_that_is` in `tests/sensors/test_same_rows.py`.
