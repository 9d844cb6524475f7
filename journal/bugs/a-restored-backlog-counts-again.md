# A backlog that is put back from a copy counts again

An independent model that tested the operator's tools restored a device with its feeder's folder. The backlog in it had long been saved, and went again under new calls.

**A first fix lost rows, and was taken back** ([the patch](../patches/copied-backlogs-by-time.patch)). It knew a copy by its lock's date, and deleted what was older than its source's last watch in the fleet.
Another independent model broke it in three ways within ten minutes. A `chmod` changes that date. A pipe whose times ran ahead lost 5,920 rows of 7,200. And a source does not always send its backlog first, since another feed may hold it.

**Fix.** Only proof counts. A feeder opens one spare feed, and writes it into its backlog when it stops. Whoever has drained that backlog saves an empty batch on that feed.
The heir of a copy asks about that call, and needs no clock. The feed is not written earlier, or a snapshot from mid-run could vouch for rows that it never had.

| Option | Why not |
|---|---|
| Give each row its call when it is heard | A call needs a batch, which is cut only when the water has been shared out |
| Drop every copy | After a restore of the whole fleet, its rows are in no other place |

**Cost.** One more feed at each start of a live feeder, and one empty batch for each backlog that is left.

**Left.** A copy still counts again if its feeder was running or killed, or never reached a craft; or if the one try to save or ask about that batch fails.
An independent model lost a backlog whose seal had outlasted its rows, by restoring three craft and the feeder. So no seal is set if the last rows went to another craft (`feeder/test_seals.py`). Earlier rows still may have.

**Test.** `test_a_backlog_that_is_put_back_from_a_copy_counts_once`.
