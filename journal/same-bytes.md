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

They hold only fingerprints. Refusing whenever some were missing would have stopped every daily `today.csv`. But the hash is
one to one in each step. Undone with a row's vessel and position, it gives a time, or 64 bits of noise. So one pass over the
file finds the row that a fingerprint was, and one more finds all that moved by as much. A ferry can be at yesterday's exact
position, so a run counts as these rows only if three under way are found before three are missed. That was not enough: see [the ferry](bug-old-ledger-swallows-next-day.md). If a drifting clock uses up
a few seconds of this, the file is refused.

A row that such a release put elsewhere, by a wrong heading, or read half written, has no word to undo it by. If the run's other rows are here, its lost ones are
taken for the first unknown rows of the same seconds, provided that none is left over among the known. If none of its rows is here, the file is refused when it has the
same name, or radar targets at the very times at which the run's batches begin and end. Another boat's log can be refused so, and `--again` is then exact.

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
