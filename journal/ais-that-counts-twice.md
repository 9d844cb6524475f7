# AIS that counts twice

For each doubling that is left: what any rule would have to give up to end it. All but the second have a test in `tests/node/test_sharing.py` that is expected to fail.
A second model read the arguments. It found that two of them proved nothing, and those now say what fix is left.

They rest on these facts. A saved row is never taken back, since it is in sums. A feed's disk is finite. Craft know of each other only by messages, so off and out of reach look alike.
A report may be dropped only on proof that it is in a batch.

## A partition that outlasts the hold

Take a side S that hears a report r, and has no news of the rest. In run A the rest are off for good. In run B they are out of reach, hear r, and count it. S sees the same in both.

- If S never counts r, then in A its disk fills, and it drops reports that nobody counted.
- If it counts r after some time T, then a run B that is longer than T doubles r.
- If the rest do not count r in B, the same two cases hold for them.

So some partition doubles under every rule. For a side that is cut off at one stroke, T is now the most that the disk allows, less a tenth.

For craft that go a few at a time, T is 20 minutes. **That is a choice, and no proof.** Run A is then every night of a harbour, and a longer T breaks the promise that batches are merged online: the map has no AIS for T.
It leaves a partition that forms boat by boat, and one that a craft boots into. Dynamic voting would [mend both](shared-ais.md#partitions-and-old-backlogs), and was not built.

The same holds if the counting side is retired while out of reach. A retirement is promised to end any wait, since the craft may have sunk. So S counts r then, before they can return and tell of it.

## The start of a partition

No craft knows whether its last notice crossed. So what is counted in the last round trip before a cut doubles, if the other side counts all that it has no word of.
**That is a choice.** A craft could first have a leading side acknowledge that a report is its own, and that side could hold it until the craft is back or retired. Every report would then wait a round trip
and cost twice the bytes, and each craft that goes off would leave some waiting for good. It was not built.

Our rule adds 1.6 s. On direct links that is within 3 s; but while a feed is off and most craft are idle and beat in step, it can be one heartbeat of 3.4 s. Over many hops of radio, where news takes up to 2.5 s each way, it is not, and that was not measured.

## A first feed in a partition

The only feed so far is at x, on the smaller side. It must count, or a harbour with one receiver has no AIS whenever most boats are off. A first feed now starts at y, on the larger side.
To y, that is the same as a run in which x has sunk, and y relieves it. There, reports are promised to wait at most 33 s. So y counts, or breaks that promise.

If the fleet has had no feed at all, the smaller side is in the same run as a new fleet with three craft switched on, which is promised to save.
The third case, a new feed on the smaller side and a known one on the larger, has no such twin, and is mended.

## A craft of 0.5.0

It counts whatever it hears, and cannot talk to an upgraded one. So the upgraded side could avoid a double only by counting nothing while any craft with a feed is silent, which is the same broken promise.
Upgrading the feeds first avoids it: a new feed holds its rows at an old craft.

## Vessels at rest, without times

A moored vessel sends the same bits at 0 s and at 180 s. Feed x hears the first, and then goes deaf. Feed y has a source without times, which is silent until it gives those bits at 180 s.
In run A that is the first report, held up. In run B it is the second, and y missed the first. All inputs are equal, and the right counts are 1 and 2. To be right in A is to drop a report in B.
A reboot that loses the clock is the same, with the time of hearing unknown. A report under way beside it tells the runs apart, and is used.

## A very old backlog

A feed can be away for any time, with r on its disk. In b bits the fleet can tell at most 2^b sets of counted reports apart, and there are more. So two histories leave it in one state, and only one has r.
To drop r loses it in the other. Every bounded state therefore has a horizon; ours is a million reports, as many as a backlog holds.
The same holds if all who know of r stay off: keeping marks on every craft would only move that bound, for 14 MB and a disk write a second on each.

## A crash as a backlog drains

Feeds x and y hold r. At some step x commits r to a batch, and at some step the word leaves it. A crash for good can fall between the two.

- If the word leaves first, y has no proof that r is in a batch. It must count r, or wait for x.
- If the batch is first, y has no word, and cannot tell that run from one in which x crashed a step earlier. It must count r.

So unless y waits, whatever one step commits can double; at a cut, up to three steps. Of 155 simulated runs of four cuts and restarts, 5 to 40 s apart, none lost a report and six doubled 7 to 17 s, by their timing in this way. Live, that is a second of traffic. It is at most 3 s for a backlog only if that drains at no more than three times its own pace,
at one step a second. After 100 s without craft, reports would then wait 50 s more, and after an hour half an hour, where 33 s are promised once a craft is there. We keep the pace, and a step has 150 reports, or 2 s of them.
A craft that is back before y's offers are due, in about 15 s, answers them.

**That is a choice too, and a fix is left.** An offer already is the word that leaves first. It could stand while x is silent, which would mend restarts and cuts, but leave those reports waiting while x is off.
To mend a crash for good, the word would have to name the batch's call, whose fate replication decides, or travel in the saved step. Neither was built.

## Equal marks

This one drops a report. A mark has fewer bits than a report, so two can be equal. At 55 bits a full channel meets that once a century. Only whole reports on the radio would end it, at three times the bytes.
A file's rows have 64 bits, and are compared only within their own hours: a million rows beside a million others meet it in one file of 18 million.
