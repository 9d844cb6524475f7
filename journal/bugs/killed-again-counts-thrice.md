# A killed `--again` counted rows a third time

An independent model that tested the clients found it. Its rerun began at the top.

**Cause.** `--again` ignored the whole ledger.

**Fix.** It heeds the unfinished runs of its own kind.

**Test.** `test_an_interrupted_again_goes_on_where_it_was` in `tests/sensors/test_same_rows.py`.
