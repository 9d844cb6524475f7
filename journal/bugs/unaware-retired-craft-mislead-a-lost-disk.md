# Retired craft that had not heard of it misled a lost disk

An independent model that tested the core found three cases, and we read a fourth off the code. Two craft are retired while off. Another loses its disk, and boots beside them, out of the fleet's reach.

| What happened | Cause | Fix |
|---|---|---|
| 57 of 77 batches counted | Rounds are finished without retired craft, so its new stream fell into a finished one | A stream that is made in doubt skips 1,024 rounds, once in a boot |
| 43 of 48, or every craft fell from 42 to 8 | Later terms pass retired voters by, so they voted for a rival | No claim in doubt before most craft have answered |
| A new batch was erased, after a second lost disk or 1,024 partitions | The fleet had finished as many rounds as are skipped | Until they are shut out, a lost disk finishes none, and no craft passes a multiple of 1,024 |
| A read with 1 of its own 21 | Its bundle listed only those two, so its roll call ended | None |

**Open.** The last case, or any in which they are most of the roster; and craft that are shut out unheard.
See [The losses that are left](../losses-that-are-left.md).

**Cost.** After a lost disk, old feeds stay `pending` on a minority's side. We first skipped from the fleet's greatest round, so moving 300 folders
in turn 13 times would have used up all four million. From the craft's own, each craft can lose about 4,000 disks.

**Tests.** Those with `unawares` in `tests/replication/test_restores.py` and `test_eras.py`, of which two are expected to fail, and `test_nor_do_they_after_more_partitions_than_a_lost_disk_skips_rounds`.
