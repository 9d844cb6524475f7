# A backlog that is put back from a copy counts again

Release 0.9.0 replaced seals with [named calls](../a-backlogs-next-calls.md).

An independent model that tested the operator's tools restored a device with its feeder's folder. The backlog in it had long been saved, and went again under new calls.

**A first fix lost rows, and was taken back** ([the patch](../patches/copied-backlogs-by-time.patch)). It knew a copy by its lock's date, and deleted what was older than its source's last watch in the fleet.
Another independent model broke it in three ways within ten minutes. A `chmod` changes that date. A pipe whose times ran ahead lost 5,920 rows of 7,200. And a source does not always send its backlog first, since another feed may hold it.

**Fix.** Only proof counts. A feeder opens one spare feed, its seal, and names it in its backlog. Whoever has drained that backlog saves an empty batch on that feed.
The heir of a copy asks about that call, and needs no clock. The rules are at the top of `feeder/seal.py`.

| Option | Why not |
|---|---|
| Give each row its call when it is heard | A call needs a batch, which is cut only when the water has been shared out |
| Drop every copy | After a restore of the whole fleet, its rows are in no other place |
| Keep how far each backlog got in the sums | It would be exact, and any craft could answer. But every batch would change the gossiped body. Not tried |
| Seal after a stand-in too, once the seal's craft counts its rows | That craft's keepers can hold the seal without those rows |

Independent models broke the first seals in three ways:

| How it showed | Cause | Fix |
|---|---|---|
| Three craft and the feeder were restored, and its backlog was dropped: 0 rows of 61 | The seal was at one craft, and rows at another | The seal keeps its batches' tokens. It is set only if its craft saved all, and still counts them |
| A killed feeder's copy: 122 for 61 | Only a clean stop named a seal, lest an early copy vouch for later rows | A run names its seal from the start, and only it can close that. A killed run's heir uses a call whose number is a hash of the content |
| The seal's craft was off: 122 for 61 | Other craft answer for a call only once a later boot has it | They are asked too. If none can tell, and the lock's date shows a copy, it waits. A false sign now costs time, and no row |

**Cost.** One more feed and empty batch every ten minutes, and at most one a minute after rows have waited for 5 s. Each saved batch writes one more page of 512 bytes.
A backlog that was moved to another disk, or given to another owner, waits until its craft answers or is retired.

**Left.** A copy counts again if a stand-in saved some of it; if its run went on, and ended before that seal was set; if it is damaged; or if it is in a whole disk's image and its craft is off.
The second case has only the rows of the moment, unless the run was killed while it had a backlog.

**Tests.** `tests/feeder/test_seals.py`, and `test_a_backlog_that_is_put_back_from_a_copy_counts_once`.
