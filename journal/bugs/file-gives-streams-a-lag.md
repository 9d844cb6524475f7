# One file, fed once, took a third off the present

An independent model that tested the feed found it: 10.5 vessels for 16.7, in 8 of 9 runs on 6 craft. 0.5.0 did not have it.

**Cause.** A feed drains all sectors at about one pace, some batches apart. A stream that kept step with the fleet from a distance stated that as its
clock's lag, and the reader then took the others to have ended ten minutes sooner.

**Fix.** Pace is evidence of a clock only for a sensor, which sends what it has. Full batches that do not come in real time are a file's or a backlog's, and
keep step by their density alone. They now give no lag and no tie. Real time is therefore also read for rows that are off the fleet's time.

**Cost.** A wrong clock is no longer put right in rows that are replayed fast and in full batches, unless its vessels sail on.

**Test.** `tests/model/test_clocks.py`, `test_a_file_that_reaches_its_craft_some_batches_apart_gives_none_a_lag`. The finder's case gave 17.2 for 16.6 in three runs of three.
