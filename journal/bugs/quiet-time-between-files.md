# Hourly files of sparse traffic give three times the vessels

An independent model that tested `feed` read 3.0 vessels an hour at a gate, and 1.09 from the same rows as one file.

**Cause.** A file watches from its first row to its last, so nothing stated the quiet time between two files.

**It is open. Two fixes were taken back.** The first judged up to twelve hours between two files as a silence within one is. Another independent model fed the hours between by a pipe, by another ledger,
or as radar files, which are each a sensor. The false watch was averaged with them: 3.5 to 3.9 vessels an hour, for 6.

[The second](../patches/gaps-between-files.patch) did so only for AIS files of successive hours of the clock. It gave 1.09 for the first find, and 5.9 to 6.2 for the others.
But a sensor that is off between such files writes the same rows as one that sees nothing, and its water would read as empty. Only a file that says when its sensor ran could serve both. Joining the files gives the right answer.

**Test.** `test_the_time_between_files_is_watched_unless_it_is_an_outage`, of which two cases are expected to fail.
