# Hourly files of sparse traffic give three times the vessels

An independent model that tested `feed` read 3.0 vessels an hour at a gate, and 1.09 from the same rows as one file.

**Cause.** A file watches from its first row to its last, so nothing stated the quiet time between two files.

**Fix.** That time is judged as a silence within one file is, in the water that both have, whichever came first. A log with the craft's positions shows when it was on, and is left alone. So is a file without ids.

**Cost.** A sensor in sparse traffic that is off for under twelve hours between files now reads as watching, as it does within a file. Another ledger's file of those hours is refused.

**Test.** `test_the_time_between_files_is_watched_unless_it_is_an_outage`.
