# A file that was fed again after a discard weighed nothing

An independent model that tested files and clocks found it. It showed 0.04 vessels for 20. The seconds that each track had paid for outlived the discard of its rows. Now only each track's last time does, so a live track still pays its gap.

**Test.** `tests/model/test_clocks.py`, `test_rows_that_come_again_after_a_discard_weigh_what_they_did`.
