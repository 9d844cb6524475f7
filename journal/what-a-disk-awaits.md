# What a disk awaits

## The problem, and how we knew

A mend needs the pieces that were made since two histories parted. Disks kept all of them only on some *sign* of a second history: a fork, a roll call or a retirement.
A rollback without a trace gives no sign. So after one such disk, more repeats than a feed's share of 1,024 left rows off the map for good, and the storms' checker excused any row whose piece had been dropped.
Where there was a sign, nothing bounded the pieces at all.

## Options

| Option | Verdict |
|---|---|
| More room for single guests | Tried twice before. Testers needed only more feeds, or more repeats |
| Scale a block's statistics down to the share that is needed | Every row would seem to be on the map, but some twice and some not at all |
| Tell a repeat from a fresh batch by its rows' times | It rests on clocks, and fails for a recording |
| A roll call before any piece is dropped | Exact. But with one craft gone, 300 open calls would put 7 kB of answers on every card |
| **Keep a piece until every craft has been heard since, and refuse at the caps** | Chosen. It needs no sign and no message |

A hidden history lies on some other craft's disk. Once that craft has been heard without a break for 30 s, its heads have come too, or the promise of agreement is broken.
A *sweep* ends when that has been so of every craft, and no hand-over is open. A drone's flight is shorter than another's recharge, so the ledger keeps the sweep's state, written at most once a minute.
Behind that, the newest 1,024 pieces stay as before, and so do all of a craft with a sign.

## What is refused

| A craft's pieces that must stay | Then it refuses |
|---|---|
| 4,096 of guests | Further calls on old feeds, but for the first 32 of each, of which one gets `pending`, and those with `skip`. The manual has always told sensors to take a new feed after `pending` |
| 32,768 | Every call on an old feed |
| 36,864 | Every batch. That takes a roll call, or a fork, that has stayed open for three years |

The last two name the craft that are awaited. The price is that a sensor which ignores `pending` is now refused after an hour, if some craft is away for as long.

## What cannot be had

**Bounded pieces, saves beside a craft that is gone, and every row on the map exclude each other.** Let Z be gone and not retired, while O boots n times. For each i, the others cannot tell this run from one
in which O went on a little longer in boot i, with Z and one disk that was then rolled back, and came back as an image. In that run Z holds a head that shares all up to boot i with O's. The whole is Z's head plus the sum of the boots after i.
Sums cannot be parted, so the others must keep n sums. We keep 4,096 pieces of boots, which is a month and about 20 MB, and then give up the oldest.
What then stays in `other` is only what the lesser history alone has. The file `restored` prevents it. Refusing instead would stop a whole fleet for one craft that nobody has retired.

**Bounded pages, the same saves, and exact counts exclude each other too.** Take two lives of O that differ only in the counts of two old boots, with the same total. Z returns with the head of the earlier boot at its greater count.
In one life that head adds nothing. In the other it has a saved batch that O lost to an image, and all must count one more. So the others' disks must differ between any two such lives, and there are exponentially many in n.
A page is also what answers a call on an old feed, or an old token, and what lets an old backup count after three bad disks. So a fleet in which all are heard cannot delete one without breaking a promise either.

| Way out | Why not |
|---|---|
| Delete, as 0.7.0 did | It lost saved batches |
| Refuse at 16,384 pages, or some 30 MB | That is 80 years of boots. But a sensor that opens a feed for every two or three batches would stop its craft in five months |
| Let a craft that is unheard for a year *lapse*, so that it keeps for nobody until three disks know of its return, and keep only the pages around each absence | It would bound pages within two bad disks. Old tokens, old feeds and old backups would be given up |

**A head without its pages.** Let L have shown an old head, and M a new one, with the pages between them on neither disk. M may not go back. L may not go on, since what it has shown may be a history that an image has lost.
So they differ, or one refuses. Only a rule that nobody shows a head without all its pages avoids that, and it would have every newcomer among 300 pull 43 MB for each year before its first answer.
The same holds for good if many bad disks have taken a page. The storms no longer excuse either: they fail with `WantOfPage`, about one in 150. CI expects that of the seeds that it names, and of no other.

## Wrong guesses

- We first sent a mend's pages ahead in equal shares. With those drawn as small as one page, storm 80714 held a fresh batch up for 35 round trips. We let the shares grow fourfold up to 1 MB, and drew that limit as 1 kB.
  Storm 201626 failed all the same. So the writer now goes on beside such a mend, as beside a rival's. The next mend has the same pages, which its keepers then hold.
- On radios we first allowed 2 kB of guests in a save. That [did not end the jam](bugs/repeats-jam-radios.md).
- We first spared a boot's first 256 guests from the refusal. An independent tester showed that one stubborn sensor then used those up, and another was refused before it had ever got `pending`.
