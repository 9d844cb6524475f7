# Rows that a pipe set aside counted twice if their original was fed too

An independent model that tested `feed` found it. It takes `skipped-*.csv` and then the file that had been piped, both with `--as-new`: 1,000 rows for 500.

**Cause.** The rows were written in the area's metres. A ledger knows a file's row by its position as written, and a pipe gives only degrees.

**Fix.** They are written in degrees, with enough digits that the original's come back.

**Cost.** 14 more bytes a row in that file.

**Test.** `test_rows_that_were_set_aside_and_their_original_count_once`, in `tests/feeder/test_pipes_again.py`.
