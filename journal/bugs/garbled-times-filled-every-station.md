# Garbled times filled every station's disk, and empty years held up its answers

An independent model that tried unusual batches found both. 400 garbled times among 10,000 rows filled two disks of 500 MB, and most reads then got 503. Three questions about ten empty years kept a gate waiting for 33 s.

**Cause.** Every day with a row got a dense table of 1.7 MB, without a bound. Every empty period was worked out in full, and a question held the archive's one thread to its end.

**Fix.** [A table has only its used squares](../what-a-station-lacks.md#the-cache), and the tables give way to the disk's last 320 MiB. The figures of an empty period are worked out once. Questions take turns of 20 ms, long ones get 429 beyond a budget, and none waits over four seconds for a stuck disk.
The same rows now take 2 MB. The gate waited 1.1 s on a busy machine.

**Tests.** `tests/history/test_table_files.py`, `test_crowds.py`, and `test_nobody_waits_for_a_stuck_disk_for_ever` in `test_archive.py`.
