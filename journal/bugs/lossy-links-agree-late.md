# One fresh tangle in a hundred agreed late

Our own search of 800 fresh tangles found seven that took up to 76 s. All had direct links that lose 15%. None was short of bandwidth: where we counted, the busiest link carried a third of its 128 kbit/s.
We followed the last register to arrive hop by hop, and read the datagrams of its slowest hop.

| Seed | How it showed | Cause | Now |
|---|---|---|---|
| 10617, 10757 | After a few lost pulls, a craft sent none for 24 s and more | It waited for *any* transfer on that link, also those that it served. That had no bound | Only its own long pull, or the reply, is waited for |
| 10231 | The same, behind ten transfers at once | A third keeper that was behind was sent a whole with every batch | One whole of a stream at a time |
| 10617 | An absorbed stream crossed every 4 s | With four pulls awaited, the sender forgot what it had given | It is kept for each vector that is kept |
| 10433 | Three replies with the same wholes at once | The sender gave a reply up after two of its own timeouts, which the asker's pauses exceeded | It reminds the asker of that reply for 4 s |
| 10487 | One fragment took 8 s | Each fruitless fetch added a whole timeout | A quarter |
| 10231 | A link of 20 ms repeated a fetch after 3 s | Its craft's other links were long, and the typical timeout was a floor | A near link goes by its own, for pulls and fetches |
| 10710, 10796 | A link that answered pings was pulled every 4 s | Pulls that the partition had lost still counted, and four losses ended a long bridge's pace | They count from when it is back, and twelve end it |
| 10710 | A window of one fragment on a link of 1.2 s | Its round trip was unknown, and long replies do not show it | A link that is pulled is pinged until it is timed |
| 10487, 10796 | A craft with three or four links waited 8 s to add one, and pulled long ones by lanes, in turn | Rules that spare a full radio many links | They hold only from five links on |
| All | Each long hop took a second round trip | Lost fragments | [Spares](../spare-fragments.md) |

Forty tangles with long, lossy links, these seven among them, each change on top of the last. Each has seven spreads.

| | Mean spread, s | Mean of each tangle's longest | Spreads over 30 s |
|---|---|---|---|
| Before | 9.3 | 18.0 | 15 |
| Served transfers, absorbed streams, reminders and fetches | 8.6 | 15.2 | 6 |
| Keepers' wholes, near links, and few links as bridges | 7.6 | 15.1 | 7 |
| Spares, lost pulls and timing | 6.6 | 11.7 | 4 |
| Few links are spared nothing; a lone transfer has a window of two | 6.7 | 11.4 | 1 |

**Wrong guesses.** We let a craft add a link at once for news of a silent craft. Fifty craft on 40 kbit/s then had 5.7 links each just after their start, not 5.2, and lost 17 datagrams each to full queues, not 6.
We also let the least round trip rise at once while nothing was in transfer. A queue that the craft has not yet recognised would then pass for distance. Both were taken out.

**Cost.** Where traffic nearly fills the links, a queue can pass for distance. Just after the start of 120 modelled craft on 60 kbit/s, each then sends 18 to 19 kbit/s of fragments, not 14,
and loses 17 datagrams in 19 s to full queues, not 8 (two seeds each). Without the spares, or without the near links' own timeout, it is 14 to 15 (one run each). Their heal takes 70 s, not 79.

**Left then, and [mended later](../bridges-and-thin-lines.md).** Trees of 30 craft on such links could still take over 30 s: 10796 up to 37, and fresh seed 30122 took 32. There, a card waited 13 s behind two replies of 11 kB,
on a link of 128 kbit/s with half a second of jitter. The window was three fragments, so it carried an eighth of its rate. That is our fault, and not the link's.

Fresh seed 30893 took 67 s. A hub of 29 takes its radio for narrow, though only some of its links are. It then adds links one by one, and pulls each by lanes in turn, so a lane waits 16 s and a loss doubles that.
Pulling a guest out of turn after 8 s, also on a narrow radio, makes it 33 s. Adding links at once as well makes it 16 s. Both rules keep [full links](../spreading-on-any-links.md) from collapsing, and we had no time to measure those, so neither was changed.

**Tests.** `tests/replication/test_lossy_links.py`, and the seven seeds in `test_tangles.py`.
