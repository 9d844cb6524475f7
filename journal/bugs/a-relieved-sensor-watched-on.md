# A relieved sensor without a watch seemed to watch on

An independent model that tested [the fixes of counts](../reports/fixes-of-counts-and-dates.md) found it. A sensor without a `watch` saw a thin lane by night, and a radar that stated one took over by day. For all time 8.9 vessels read 5.4, and 6.7 in 0.7.0.

**Cause.** The first sensor stopped with few vessels in sight, so it was taken to have seen them leave, and to watch on. The lane had 12 watched hours for 9. Another sensor's vessels refuted such a lull only if that one stated no watch either.
This had been put down to K39, but here the two cases can be told apart. Regular departures hid it, since they always leave some vessels in sight.

**Fix.** A station's last lull was an outage if a sensor of another kind has seen a piece of one of its patterns 40 minutes later, and most of that piece lies in its water. The 40 minutes are for a vessel that has only sailed on.

| Poisson traffic | True, for all time | Before | Now | If both state a watch |
|---|---|---|---|---|
| Seed 0 | 8.30 | 5.27 | 8.31 | 8.31 |
| Seed 2 | 8.45 | 5.39 | 8.44 | 8.44 |

Their presents had been halved, and now equal the control's too. Seeds 1 and 3 were right, and did not change.

**Not built.** Dropping every lull in water that a radar states is simpler. But two sensors that watch thin traffic together would then have their vessels added, and not all of their hours.

**Cost.** An independent model that tested the fix found it. A radar runs on, but misses all the boats that AIS hears on one lane by night. It then passes for relieved in all its water, so another lane of its own, which had closed, reads 9.5 for 4.3, where it read 4.4.
The rows are the same as if it had been switched off, and that seemed the commoner case.

**Left.** The lull counts for those 40 minutes. It also counts if the first sensor comes back, since a piece has only a first and a last date. That case reads 2.7 for 4.5.

**Tests.** `tests/model/test_reliefs.py`. The last two are expected failures.
