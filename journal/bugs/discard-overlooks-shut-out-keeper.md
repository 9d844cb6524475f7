# `discard` took a craft for unable to save, while a stolen one kept for it

A lead from a review, shown on six craft. Three were cut off, and one of those was retired with `--stolen`. A second saved on, and was discarded
without `--late`.

**Cause.** The command counted no craft that was shut out. But one that has not heard of that still keeps batches.

**Fix.** It counts every retired craft, but for those that `retire` saw hand over. The folder lists those.

**Test.** `test_a_craft_that_is_shut_out_unawares_may_still_keep_for_it` in `tests/admin/test_discarding.py`.

**Cost.** Once two craft are sunk, stolen or were retired by an earlier release, a craft that is off is discarded only with `--late`, or once it is retired.
