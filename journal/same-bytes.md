# The same bytes are the same rows

**Problem.** A row was known by a fingerprint of its vessel, time and position, as read. But a log's later lines can date its
earlier rows anew, a half-written line reads as another vessel, and an option changes what a column means. Craft knew a file
by a sum over one slice of time, which one late row spoils. And a craft that did not answer was taken to know nothing.

## Knowing a row

| Design | Why not, or why |
|---|---|
| Never let later lines date earlier rows | Gives up right times for the sake of the ledger, and freezes the readers for ever |
| A file's version is its length and hash; a row is its offset | Needs a second pass for each known length. An older copy of the file matches nothing |
| A row's key is a hash of the lines before it | Mends half lines for free. But where two files part, the first different rows are taken for one |
| **A hash of the lines up to and with its own; the last row's line may have been cut** | One pass, 8 bytes a line. The cut line is checked by its length and CRC |

Fingerprints stay, for a table that is saved anew. A row costs 8 more bytes in the ledger.

**A wrong guess:** that two names are safer than one. A log that was dated anew by 15 s lost 15 rows, because a moored
vessel's old fingerprints were those of its next reports. A row that is found by its key is no longer looked for by its fingerprint.

## Ledgers of 0.5.0 and before

They hold only fingerprints, and rows may now be dated or placed otherwise. Refusing whenever some are missing would stop every daily `today.csv`.
But the hash is one to one in each step. Undone with a row's vessel and position, it gives a time, or 64 bits of noise. So one pass over the file
finds the row that a fingerprint was.

| Design | Result |
|---|---|
| Pass over the rows that are found at other times | Lost 558 of 720 rows of [a ferry's next day](bugs/old-ledger-swallows-next-day.md) |
| Take unknown rows for a run's lost ones of the same seconds | Lost all 800 rows of [other vessels](bugs/old-ledger-swallows-other-vessels.md) |
| **Pass over a row only on an exact match; use both signs only to refuse** | A wrong guess costs a refusal, and `--again` is then exact unless rows are shared |

So a growing log that 0.5.0 dated otherwise, or caught in half a line, has to be split once. The signs are listed in `sensors/_old_runs.py`.

## Other ledgers

| Design | Why not, or why |
|---|---|
| Wait for a majority of the craft given | One craft is a majority of one, and loses its disk |
| The craft that is asked shows the mark on its card, and the three lowest living craft keep it and answer | Built first. Both sides of a partition have three lowest craft, so both fed one file. Stand-ins had to hand marks on, and learning old marks evicted others for ever |
| Most of the five lowest-numbered craft | Refuses every file while three boats are in the yard |
| All living craft answer each question | The question reaches every card anyway. But a craft that was off, new or wiped answers "nothing", and as a fleet turns over, so do all |
| **Every craft keeps every mark, and its card shows their digest. A run goes on when most craft show the digest of a set that has its claim** | One step of 15 bytes a craft is both the answer and the sign that somebody is behind. Any two majorities share a craft |

The shared craft may have lost its disk, or be new. So it counts only once it has had the digest of one that does, and not while it answers no reads.
**A wrong guess:** that answering reads is enough. Four craft that were added to three caught up together, shared a partial digest, and [outvoted the marks](bugs/added-craft-outvote-marks.md).
Craft that are added while all who know a mark are off can still do so, since majorities of two rosters need not meet. Asking for a majority of every earlier roster would mend it, but a fleet that grew
from three would then need two of those for every file. Ending that needs an agreed state for each roster, which was not built.

Catching up was first paced at 2 kB a second, because a card reaches every radio. A fleet of three then took no file for minutes after a lost disk. Now each part follows the last one's arrival,
at up to 32 kB, and the pace falls with the fleet's size: 2 kB a second at 300 craft.

What that costs 300 craft, by the replication's simulation on direct links, with headers, and by arithmetic:

| | A craft's cost | Bound |
|---|---|---|
| No file is fed | 0.7 kbit/s more than without marks, on 10.7 (one run of 5 s) | Nothing is sent for marks |
| A run | 12 kB for each of its two marks, if of the largest size: 4.2 kB of mark, and 300 digests. A real disk shows each digest twice | A feed waits for each mark to be agreed. One every 2 s took 49 kbit/s. Feeds side by side add up, to 64 at a craft |
| Disk, and about as much memory | 8.4 MB at most | 2,000 marks and 17 folds |
| Catching up from nothing | 10 kB to ask, then 2 kB a second: 70 minutes at most | Two craft ask at a time |

Radios were not measured. A feed each minute is there, by the 14 kbit/s for a byte a second from all craft, some 25 kbit/s of the busiest channel.

A run looks first, then leaves its claim, and only then plans. So a refused run leaves nothing, and of two that cross, each sees the other and
withdraws. A claim is a random number, new for each run, so a clone or a restored ledger does not take later runs for its own.

**The cost** is that a minority cannot take a file. No rule avoids that: a side that hears nothing cannot tell whether the other is off, or is being fed the same file.
`--as-new` is the user's word that it is not.

### Which rows a mark may have had

| Design | Why not, or why |
|---|---|
| 32, then 64 sampled fingerprints | Built first. They prove that two files overlap, never that they do not: one vessel's rows, and then any short excerpt, counted twice |
| A Bloom filter of all rows | To clear 400,000 rows with no false hit takes over 30 bits a row: 1.5 MB on every radio |
| Samples under a hash threshold, to show that two sources differ | A small excerpt among many new rows still passes |
| **Up to 24 spans of time, 256 cells of water and 256 MMSIs. A row that is in all three refuses the file** | It never clears a row that the file had, in under 3 kB. It does refuse two radars' logs of the same hours and water from two ledgers |

Only MMSIs clear a row, since a radar's numbers and a table's names depend on the excerpt and the options. Spans and not two ends, since one stray row of 2099 would claim
every later file. The rows of a file's first and last moment are listed exactly, or every log that is rotated in the middle of a second would be refused.

### Forgetting nothing in bounded space

A run that ends replaces the marks of its file's earlier versions, and only the last 32 of those stay. So a log that is fed each minute pushes out no other. Beyond 2,000, the oldest are folded into their hours, one fold for each
of 16 ledgers. A fold refuses other ledgers' rows of those hours, and not its own ledger's. So a ledger that is cloned or put back, and then runs 2,000 times,
takes its twin's folded rows for new. If folds refused their own ledger too, nobody could feed ten years of daily files out of order. A mark with rows of unknown fate proves nothing saved, and refuses like an unfinished one.

A mark of 0.5.0 has a sum, a count and two times. It refuses all rows of its hours. Unless a file has ISO, Unix, tag or GPS times, which every release reads alike,
it also refuses one that has as many rows, or whose first rows have its sum at another time, or its times of day at both ends.
