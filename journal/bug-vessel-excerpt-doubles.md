# One vessel's rows of a fed file counted twice

An independent model that tested the feed's fixes found it. In 2 of 12 such files, from another account.

**Cause.** A mark's rows were sampled by time alone.

**Fix.** It also has one of each of the 32 busiest vessels. Other excerpts can still slip through.

**Test.** `test_one_vessels_rows_of_another_ledgers_file_are_refused`.
