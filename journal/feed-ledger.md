# Feeding a file again without counting it twice

**Problem.** The fleet counts a (feed, number) once, but knows nothing of files. A second run opens
new feeds, so only the sender can know which rows went before.

| Record | Why not, or why |
|---|---|
| A position in the file, saved now and then | Doubles whatever was saved after the last checkpoint |
| The file's hash, and a state for each batch | A log that has grown, a zipped copy or another number of craft makes other batches, and all count again |
| A 64-bit fingerprint of each row, and each call with its columns (built) | Independent of the file and of the sharing-out. Costs 24 bytes a row in SQLite, 8 of them payload |

The first two were rejected on paper. A fingerprint covers vessel, time and place as parsed, so a
file saved again with other separators is still known. Velocity is left out where there is a track:
correcting `--speed-unit` must not count a file twice. The same fingerprints remove repeats within a
file. Two rows of a billion collide with a chance of about 3%, which would drop one row.

The ledger is named by the fleet's id, in the user's state folder. In the fleet's own folder it would
have been tidier, but `--fleet` and `--api` would then have had a ledger each.

An interrupted run's unsent batches are dropped, not finished by the next run: someone who stops the
wrong file does not want the rest of it. Only calls in doubt are taken over, and only by a run that
has some of their rows. A live source is the opposite case, since it cannot be read again, so its
batches are stored whole and sent at the next start.

## Another account, and a live backlog

A ledger is one account's, so a second account counted a file again. A ledger shared through a world-writable folder
would let any user mark rows as sent, and would not help another machine. Replicating marks would spend radio on
advice. So a sender leaves a mark at each craft that it reaches: the sum of the rows' fingerprints, their number and their
hours. A file that holds a marked one whole, as a grown log does, is known by the same sum over those rows.

A live source's reports were in memory until a first craft answered, and a rotated key ended the process. They now go to
the ledger twice a second, and one transaction turns them into batches. Before any craft has named its fleet they wait
in a ledger of no fleet, and move by a key that makes a repeated move harmless. With 30,000 reports heard while
the craft was down, and `feed` killed 13 times, 11 of them with the backlog partly sent, the fleet counted exactly 30,000.

## What the sync costs

Seconds to send the New York week (about 825 batches), already read, to 12 craft on 3 shared cores.
Runs alternated; each variant replaced `Ledger.sending`.

| Before each call | This disk, 3 runs | With 15 ms added to each commit, 2 runs |
|---|---|---|
| Nothing recorded (unsafe) | 5.1 to 5.5 | not run |
| One commit for each call | 5.4 to 5.7 | 16.9 to 17.0 |
| Calls that wait together share a commit (kept) | 5.4 to 6.1 | 8.1 to 8.2 |
| The same, without the columns | 5.4 to 5.6 | not run |

A profile showed a third of the sender's samples in commits, which suggested a thread for them, or
leaving the columns out. That was wrong: the craft's folds set the pace, and removing the ledger
altogether gains under 10%. Sharing commits gains nothing on a fast disk and halves the time on a slow
one.

## Faults

Six real craft and the New York week, five seeds. `feed` was killed with SIGKILL at random points and
started again until it finished: 88 kills, 44 of them together with a craft's, 13 of those with its
disk wiped. Every craft ended at exactly 163,756 measurements each time, with no row unknown. Power
loss at the sender was not tried; that rests on SQLite's `synchronous = FULL`.

Live AIS over UDP, 50 reports a second and a fifth of them sent twice, to one of three craft, with an
outage of 600 s:

| Outage | Sent | Counted | Caught up in | Sender's memory |
|---|---|---|---|---|
| The craft killed, then restarted | 30,400 | 30,400 | 7.2 s | 90 MB |
| The craft paused | 30,750 | 30,750 | 4.8 s | 91 MB |
| Both other craft paused | 30,750 | 30,750 | 4.9 s | 91 MB |

The last two rows are second attempts. In the first, the paused craft were dead afterwards, with
nothing in their logs; their exit codes were not recorded, and the cause is not known. The feed whose craft
had died kept its 29,950 undelivered reports on disk.

At first, rows were shared among all craft that answered. A craft that answers but cannot save, being
retired or alone, would have held up its share on every run. Each must now open a feed first.
