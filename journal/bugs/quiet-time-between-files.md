# Hourly files of sparse traffic give three times the vessels

An independent model that tested `feed` read 3.0 vessels an hour at a gate, and 1.09 from the same rows as one file.

**Cause.** A file watches from its first row to its last, so nothing stated the quiet time between two files.

**Fix.** Between AIS files of successive hours of the clock, that time is judged as a silence within one file is, in the water that both have, whichever came first. A log with the craft's positions shows when it was on, and is left alone.

**The first fix went too far.** It filled up to twelve hours, for radars too. Another independent model fed the hours between by a pipe, by another ledger, or as radar files, which are each a sensor. The false watch was averaged with them: 3.5 to 3.9 vessels an hour, for 6.

**Cost.** A file does not say when its sensor ran, so this is a guess. In sparse traffic, minutes that were left out between two such files read as empty, and another ledger's file of them is refused.

**Left.** Sparse files of a radar, and those with a whole quiet hour between them, still read high.

**Tests.** `test_the_time_between_files_is_watched_unless_it_is_an_outage`.
