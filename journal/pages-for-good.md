# Pages for good, and reads that stand

## The problem, and how we knew

Release 0.7.0 deleted pages by a count: all but 16 on most disks, and all but 512 on about eight *wards*. We had reckoned that as a month and two years.
Independent models that tested saving showed that a sensor which opens a feed for each batch seals a page every five minutes. One lost disk then left two heads
that nobody could compare, and every craft kept the newer. They lost 150,000 of 150,700 saved batches in one run, and 5,600 of 5,602 in another.

## The storms came first

They had missed it, since they never shrank those caps, and their checker excused a read that went backwards for a lost page. We removed the excuse, and ran them on 0.7.0's core.

| Storms | Losses within two bad disks |
|---|---|
| Every cap drawn small | None in 300. There were only wrong `unknown`s |
| Also a fault in which a craft lives long, loses its disk, and lives long again | None in 128. Other faults cut the lives short, or had spent the two disks |
| A fifth of the storms have hardly any other fault | None in 128. Small caps, a small window and that fault seldom met |
| **Every seventh storm has all three** | Three in 50: seed 393 with only the smaller cap shrunk, 841 with both caps equal, and 1093. Also a token that was taken on trust (113) |

On the new core, storm 238 once failed its last demand, a fresh save at every craft. After 18 bad disks a page was on no disk, and the sensor put that batch on a feed of that page, which got `unknown`.
The checker already took that reply for right, so the storm contradicted it. Only there, the sensor now opens a new feed first. A real sensor would have lost that unsaved batch too.

## What is kept

| Option | Verdict |
|---|---|
| Higher caps | They move the loss. [Chained boots](chained-boots.md#links-cannot-be-strictly-bounded) shows that whatever compares any old head grows with the boots |
| Delete a page once every craft has been heard since | One craft that is gone stops it, so it bounds nothing. And any older backup is then beyond comparing |
| Refuse batches at a cap | A healthy fleet would stop, to save a megabyte |
| Every craft keeps every page | 43 MB a year among 300, which each newcomer would pull by radio |
| Whoever holds a head keeps all its pages | Keepers change every few minutes among patrols, and each would fetch years |
| **The disks of a save keep its page for good, and so do five wards** | Chosen |

The first half needs no messages, so it also holds on an island. The wards make up for disks that are lost over the years. They are the craft and the next four
that serve, so an added or retired craft changes one of them, and a former ward deletes nothing. By calculation that is about eight copies of 22 bytes a boot,
or 1.2 MB a year on each disk and in memory.

A feed for each batch would have made that 430 kB a day for each copy. So a link now lists its idle feeds in runs, and such a sensor seals no page at all.
Feeds of uneven lengths still cost about 7 bytes each, and a sensor that stays on an old feed 1 or 2 bytes a call.

All other craft keep spare copies, 4,800 in all as before, and now fetch them from neighbours when they get a head whole: at most 16 kB every 2 s, or 4 kB every twelve beats on radios.
Comparisons also need fewer pages. The one with the latest round is opened first, so a history that began after a lost disk is compared without any page of the old one.

## What a read does meanwhile

Our first plan was to leave the shown head in its slot, and set the newer one aside. Every neighbour would then send the newer one again with each pull, and none would get past this craft.
So gossip goes on with the greatest head, and only the *reading* stands at the heads that were shown.

So joined craft can differ until one with the pages is in reach. That takes an absence longer than the spare pages, or a neighbour that has yet to fetch them.
One of 300 fresh storms (200144, which has no spare pages) fails for this reason, and we have not excused it.

A boot cannot assume that the first head that it finds is the one that was shown: the newer may have been shown too, by a link that was never stored.
So the checkpoint says where reads stand, and the log only ever cancels that. A record in the log that *set* it could outlive a later checkpoint. Without it, reads wait.

If the page is lost everywhere, a craft that has shown the older head refuses for good. Standing for good would hide all that craft's new batches in silence.
A restored copy refuses too, since it cannot tell itself from a folder that was moved. Only a lost disk that has not yet answered owes nothing.
