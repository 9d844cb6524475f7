# Retired craft that had not heard of it misled a lost disk

An independent model that tested the core found three cases. Two craft are retired while off. Another loses its disk, and boots beside them, out of the fleet's reach.

| What happened | Cause | Fix |
|---|---|---|
| 57 of 77 batches counted | Rounds are finished without retired craft, so its new stream fell into a finished one | A stream that is made in doubt skips 1,024 rounds, once in a boot |
| 43 of 48, or every craft fell from 42 to 8 | Later terms pass retired voters by, so they voted for a rival | No claim in doubt before most craft have answered |
| A read with 1 of its own 21 | Its bundle listed only those two, so its roll call ended | None |

**Open.** The third case, or any in which they are most of the roster. And a craft that has lost a disk before, since they left: it has skipped as far once already.
On such an island a craft hears the same whether or not the others are retired. So only saving nothing there would be safe, until every craft has been up, after each lost disk.

**Cost.** After a lost disk, old feeds stay `pending` on a minority's side. We first skipped from the fleet's greatest round, so moving 300 folders
in turn 13 times would have used up all four million. From the craft's own, each craft can lose about 4,000 disks.

**Tests.** Those with `unawares` in `tests/replication/test_restores.py`. Two are expected to fail.
