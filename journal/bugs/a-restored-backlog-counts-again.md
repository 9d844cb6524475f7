# A backlog that is put back from a copy counts again

An independent model that tested the operator's tools restored a device with its feeder's folder. The backlog in it had long been saved, and went again under new calls.

**Fix.** A source sends its backlogs before anything newer. So the feeder asks when the fleet last had a watch of that source, and deletes what is older. It does so only for a copy,
which it knows by the date that the file system gave its lock. A whole device's image keeps that date, so it needs the file `restored` in the feeder's folder, as a craft does.

| Option | Why not |
|---|---|
| Ask for every backlog | A craft that was paused dates a call by its late arrival, and the feeder would delete rows that were never sent |
| Give each row its call when it is heard | A call needs a feed, and a backlog grows while no craft answers |
| Drop every copy | After a restore of the whole fleet, its rows are in no other place |

**Left.** If a copy was never sent, and its machine's clock has leapt ahead of the craft's since, so much of it is deleted. A discard hides the watch, and the copy is then counted again.

**Test.** `test_a_backlog_that_is_put_back_from_a_copy_counts_once`.
