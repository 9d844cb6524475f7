# A copy that was set aside still called a file saved

An independent model that tested backups found it. The fleet had been restored to before the file, and one craft then from after it. Feeding the file sent nothing, with exit 0.

**Cause.** The marks of files are in a database of their own, which [the trial](../a-copy-on-trial.md) did not cover.

**Fix.** A craft shows no marks while on trial. If anything is set aside, its marks count only as begun, and the fleet's own outrank them. So the ledger that fed the file sends it again, and others are refused.
Dropping them was rejected: among copies of mixed ages every craft may set something aside, and all files would then count twice.

A boot that finds that a trial ended before the marks were written takes them for set aside too.

**Test.** `test_a_copy_that_is_set_aside_calls_no_file_saved`.
