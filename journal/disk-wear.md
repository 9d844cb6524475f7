# What a craft writes to its card

## The problem

A craft wrote 9.5 GB a day when young. The aim is under 3, which is 35 kB a second. Each second has five
commits: its own batch, that batch's publication, and three batches that it keeps. A commit dirties at
least one page of 4 KiB, so 1.8 GB is the floor.

| kB a second, 50 minutes old | 0.3.0 | Now |
|---|---|---|
| The learner's state, 1.5 MB | 62: every 48 batches, and twice through SQLite's log | 3.5: every 448, once |
| The five commits | 95 | 24.6: two pages, and four times one |
| The replica's checkpoint, 300 craft | 18 | 2 |

## Options

From a replay of commits of the real sizes, by the kernel's `write_bytes`, without the replica's
checkpoint. All but the first have the rare state and compressed batches.

| Option | GB a day |
|---|---|
| As 0.3.0 | 13.6 |
| SQLite's log, pages of 4,096 | 7.8 |
| Pages of 512 | 6.6 |
| Pages of 512, and steps in place of whole summaries | 4.5 |
| Commits padded to sectors (`psow=0`) | 14 to 18 |
| **A journal of whole pages in front of SQLite**, on real craft | 2.4 at 7 minutes, 2.8 at 50 |
| **And each batch as its advance, with a whole summary every 33rd** | 2.35 at 7 minutes, 2.47 at an hour |

Those two are four real craft at fifteen times the pace, by the batch. A fleet of 300 adds 0.17 for its
checkpoint. On radios that is 0.86, and the heard steps come on top; that sum was not measured.

Advances matter most in a real harbour, whose summaries take tens of kilobytes: encoding five a batch was 22% of
the craft's time while the New York week was fed. The ledger applies each advance before it trusts it,
and writes a whole if the result differs.

SQLite's frames straddle pages, and each record and the seal take frames of their own, so no setting
reaches the aim. The journal is 70 lines. SQLite keeps the lock, the seal, the old formats and the
atomic change of lap; a store made only of logs would have needed all four again. Writing sectors of 512
bytes past the cache would halve the figure, but not the wear, since flash has larger pages.

The journal also tells a torn last commit from damage in its middle, which SQLite's log does not.

Rows are compressed with the bytes of like rank together: 9.6 to 6.0 kB, in 0.1 ms. Single precision would
take less still, but the craft would then fold other rows than it was sent.

## Batches that are written twice

Since [a late discard](absorbing.md) must outlast a restart, each batch is in two records. While any craft is silent, as one
nearly always is in a harbour, the second lives for twenty minutes, and so reached the database too.

| GB a day | Journal alone, 300 craft | `benchmarks/disk_wear.py`, 30 to 45 minutes old |
|---|---|---|
| Two records | 2.97 | |
| A commit of over two pages is deflated, which finds the repeat | 2.46 | 3.6 to 3.8 |
| **And short-lived records stay in the journal's last three laps** | | 2.4 to 2.6 |

One record for both would save the deflating, but the two end at different times, and the larger cost was the database's.
The laps take up to 48 MB more of the card, and a boot reads those that still hold a record.

**A craft with a radio misses the aim, at about 3.7.** Among 300 young ones the journal and the checkpoint took 3.33, and the learner's
state adds 0.35. Of that, the checkpoint is 0.86, and the heard steps 0.35 in a fleet a day old. Steps in the spare room of
one-page commits, and a checkpoint at 4 kB/s, would give about 2.9. That was not built: a boot would apply up to eight minutes
of the whole fleet's steps, within the 30 s that a power cut allows.

## The price

After a restart the first save folds up to 448 batches again, not 48: 0.5 s on average here, and 1.2 at most.
New York's batches take 20 ms each, so a checkpoint also comes after 3 s of folding. A slow processor
therefore writes more: at 13 ms a batch, 0.3 GB a day.

## A wrong guess

The first version measured 3.1, not the computed 2.8, from the journal's second lap on. The kernel caches a
write of three pages in larger blocks, and counts a whole block as dirtied. Each lap now begins with an empty cache.
