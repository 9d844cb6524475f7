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
| Pass over the rows that are found at other times | Lost 558 of 720 rows of [a ferry's next day](bug-old-ledger-swallows-next-day.md) |
| Take unknown rows for a run's lost ones of the same seconds | Lost all 800 rows of [other vessels](bug-old-ledger-swallows-other-vessels.md) |
| **Pass over a row only on an exact match; use both signs only to refuse** | A wrong guess costs a refusal, and `--again` is then exact unless rows are shared |

So a growing log that 0.5.0 dated otherwise, or caught in half a line, has to be split once. The signs are listed in `sensors/_old_runs.py`.

## Other ledgers

| Design | Why not, or why |
|---|---|
| Wait for a majority of the craft given | One craft is a majority of one, and loses its disk |
| Replicate the marks | 2,000 of 400 bytes, on every radio and in every catching up |
| **The craft that is asked shows the mark on its card, and three witnesses keep it and answer** | Costs nothing between files, and 1 to 3 s with each: one row took 2.4 and 2.8 s where it took 1.2 and 1.0, and the New York week 18.2 and 17.2 for 15.2 and 16.3 |

A run looks first, then leaves its claim, and only then plans. So a refused run leaves nothing, and of two that cross, each sees the other and
withdraws. A claim is a random number, new for each run, so a clone or a restored ledger does not take later runs for its own.

A file that only overlaps another ledger's cannot be told apart row by row: the craft would have to hold 8 bytes a row. A mark
has 64 fingerprints, half spread over its hours and half of its busiest vessels, and any that is found refuses the file.

**Not solved.** Both sides of a partition can claim one file. So can senders whose witnesses differ wholly, while the three
lowest-numbered craft are all off. An excerpt that falls between the samples counts twice.
