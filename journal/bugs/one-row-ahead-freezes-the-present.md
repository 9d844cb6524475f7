# One row that was dated a day ahead turned the present into the long run

An independent model that tested the answers found it. A lane of 4 read 22, and one that had been empty for hours stayed active.

**Cause.** Stray dates were gathered only in batches without a watch. A stream's time is its latest date.

**Fix.** A row that is over two minutes later than its watch is dated at the watch's end. A watch that gives no `t` ends with its newest row, which may be the stray one. It then ends with the newest of the others.

**Test.** `tests/model/test_watched_once.py`, `test_one_row_that_is_dated_ahead_does_not_move_the_present`.
