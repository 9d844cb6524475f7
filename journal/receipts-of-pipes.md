# Receipts of pipes

Release 0.9.0 replaced these with [one road for recordings](one-road-for-recordings.md).

**Problem.** A slow pipe is a live source, and kept no record. So a download that paused, or `tail -n +1 -f` at each start, counted its rows again.
[The first fix](patches/claims-of-pipes.patch) had a pipe claim each row as it was read. It lost up to all rows, since a claim says nothing of saving.

| Option | Why not, or why |
|---|---|
| Claims, checked against the fleet | A claim has no token. Rows that were left to an owner, rejected or given up never get one |
| Feed a recording as a file that grows, again and again | Each pass reads all of it, a kill loses what was read, and a live sensor with a wrong clock would be dated by that clock |
| A file adopts the pipe's batches into its ledger, and repeats them after a restore | It needs every body, 60 bytes a row, from a pipe that never ends |
| **A receipt for each saved batch, believed only while the fleet says that it counts that batch** | Every failure then doubles rows, and none loses any |

A pipe's batches are sifted *after* the water is shared out, so ownership sees all that was heard. The rules are at the top of `feeder/repeats.py`.

Three things were found by going through the first tester's scripts before writing it:

- **A watch is repeated too.** New rows among known ones go with a watch of no seconds, and the hours and water that are new go in empty batches, as a file's do. The first fix took a pipe's hours for stated everywhere, and a second lane read 60,026 vessels for 20.
- **A kill leaves calls in doubt.** A file finishes an ended pipe's batches if they hold its rows. A pipe only asks about a file's, and reads the ledger again afterwards, since the number may have gone to another batch.
- **A file must not call its version saved** if a pipe saved part of it. A later restore would be hidden for good.

| Script of the first tester | Claims | Receipts |
|---|---|---|
| Two live pipes hear 902 reports | 422 | 923 |
| A pipe of 2,000, a restore, the file | 0 | 2,000 |
| A file of 60,000 stalls, then a pipe | 59,200 | 60,000 |
| A pipe, then a file with a second lane: 40 vessels | over 60,000 | 40.0 |
| A radar's log of 600 by pipe, then as a file | 1,200 | 600 |

A second independent model then fed a thinned table, and all its rows by a pipe: 36 vessels for 20. New rows among a vessel's known ones now stand for no time, as a file's do.
A third found that this also emptied the holes of a weak receiver's tracks, which gave 7 to 18 vessels for 20. By its own fix, a known row stands only for the usual gap between known rows. Both cases are in `feeder/test_pipes_again.py`.

Three more rules came later:

- **Rows that two feeders have at once.** A pipe beside a file, or two pipes, found no receipt yet. Each now claims the rows that it is sending, and another that has any waits for their receipts (`feeder/claim.py`).
  Unlike the first claims, these skip nothing, and end with their process. One lock for all was rejected: a live pipe would stop for any paused file.
- **Other vessels of the same hours** passed for a second sensor's, and were averaged: 10 for 20. Receipts now list their vessels, and recordings of AIS with none in common within ten minutes state their hours once.
  To add up all recordings would double the vessels that two receivers date differently.
- **Another ledger's file.** A recording asks what a file does. It cannot be refused whole, since it may go on live, so it skips those rows and exits 1.

An independent model broke each of them at once:

| How it showed | Fix |
|---|---|
| A live radar's pipe began with held-up rows, and lost 1,049 of 2,400 to another ledger's AIS file | Only AIS is skipped, and it is written to a file beside the ledger |
| Two pipes of other vessels at once read 91 to 97 for 120 | Recordings of AIS claim their hours too |
| A file with one call in doubt held up a live pipe of its last lines | Once only such calls are left, it claims only their rows |
| A discard of one craft took the watch on which another's rows relied: 15,543 for 60 | Such rows go to the craft that has the watch, and a feeder that cannot reach it states its own, so they are averaged |

**Cost.** 8 bytes a row, 5 a vessel and a few hundred a batch, up to 256 MB. A pipe's saved batches share one more synced commit, and write one small file. A recording makes one more call for each stretch that it reads. None was timed.

**Left.** These still count twice: rows that another ledger has piped, since a craft cannot tell a recording from a live sensor; a pipe of another ledger's radar file; rows that a pipe left to an owner;
held fixes of a table without velocities, which a file moves and a pipe does not; a pipe's lost batch if a newer disk turns up after it was sent anew; and a file's lost batch of which a pipe has since saved a part.
A pipe with `--again` is averaged with files of other vessels. Sifting it as a file is would rest on which hours a discard has taken, while that very run states them anew, so it was not built.
And an AIS file's rows lose their watch if the craft that an earlier file of those hours went to is discarded alone. Each has an expected failure in `feeder/test_pipes_again.py`.
