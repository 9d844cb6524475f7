# Garbled times made a day each

An independent model that tried unusual batches found it. A radar stated its watch, and garbled one time in each scan. 400 such rows filled the 500 MB of two stations.

**Cause.** Only rows later than their watch were dated with it. An earlier one kept its time, and its day got a raster and a table.

**Fix.** A row over a day before its watch is dated at the watch's end, and so is one over a day after a watch of no seconds. The stations then held 2 and 4 MB.
Two minutes, as for later rows, would be too little, since a receiver sends reports that it has kept. Files are left alone: their rows may lie in an outage of any length.

**Test.** `history/test_what_was_seen.py`, `test_a_row_days_from_its_watch_is_dated_with_it`.
