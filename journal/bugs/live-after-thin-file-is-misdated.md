# Live rows after a thin archive were dated at its end

An independent model that read the [books of time](../books-of-time.md) found it within minutes. They had caused it. A run that begins over eight days ahead is laid where it
came for as long as it keeps step with the others. The slack for that was the others' stride, which in a thin file is hours, so a file that had long ended passed for a
sensor that kept step. Only the others' own progress now proves such a loan, and if they have sent nothing since, it ends within 10 s of rows, or 100 s for a slight run.

**Test.** `tests/model/test_clocks.py`, `test_live_rows_after_a_thin_archive_keep_their_dates`.
