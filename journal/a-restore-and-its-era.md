# A restore, and its era

Restoring every disk, each from a copy of another age, forked history. The craft that came up first went on
from Monday's state. Tuesday's copy then brought another heir of the same stream (11,250 rows for 6,250), or a
tombstone that dropped the live stream (3,000 rows gone). Sums cannot be subtracted, so the fork has to be prevented.

## Telling a copy

| Option | Verdict |
|---|---|
| A flag that the operator gives | Forgotten when it matters. Kept only for images, as the file `restored` |
| Inode and birth time | Python has no birth time on Linux, and a copy written in place keeps both |
| An empty file for each boot, whose inode and ctime are in the ledger | Chosen: no program can set a ctime, and an empty file fits a full disk |
| Ask two keepers and the voters after every boot | A minority would answer no read after a reboot, and an island's new stream is still missed |

The ledger's own files are stamped too. A craft's write leaves ctime equal to mtime, and `cp -p` or `tar` does not.
A test found that a missing journal, made anew, gets its old inode. So the mark's name holds the number of files.
A folder of an earlier release has no stamp, but its last written file shows the same sign.
Unnoticed: an image, such a folder copied without its times, and a plain `cp` of only the ledger's files over those of the same boot.
A `chown` or a move to another file system costs a needless roll call.

## What a craft in doubt may do

| Option | Verdict |
|---|---|
| Nothing until all have answered | Safe. But with one drone charging, a lost disk would stop saves for hours |
| Lean on any craft that is not in doubt now | Not safe for claims: one that has ended its own roll call has not got back its votes or what it kept |
| Claims lean on disks that were never in doubt; a new stream on any that is not in doubt now | Chosen. A living fleet behaves as before, and a restored one waits for its last copy |

A new stream needs only a round that nobody has finished. Every craft takes part in finishing, so one witness will do.
A craft that lost its disk learns the fleet's greatest round from its own roll call.

## The copy that nobody used

The roll call cannot hear a copy that is still in a drawer. Two designs were dropped on paper. Holding a copy's contents
back until its fleet is known needs two rounds of answers, and a ledger that is rebuilt while running. Freezing the old
streams for good keeps them in `version` for ever. Instead, if most answers are in doubt, rounds jump by 16,384 to
32,768. Old streams take no batch, and are finished in the very batch that absorbs them, so whatever the abandoned
history made is covered. About 250 such eras fit. The storms found that a craft which had heard all answers still said
that it was in doubt, so that its neighbours jumped twice.

Left open, each needing such a late copy:

- Half of the craft were only off, for as long as the copies are old. No era begins, and the late copy can double or erase batches. A test is expected to fail.
- It comes between a sensor's `absent` and its craft's first absorption, a few batches later. That one batch may count twice.
- Copies from two different restores of the whole fleet are mixed.

A craft that is added before the last copy has been up also counts as a witness, though it knows nothing.

## Checks, and cost

`tests/replication/test_restores.py`, `tests/node/test_place.py`, `models/restores.pml`, and `python -m wakemap.lab.dst --restores`.
The first 45 such storms left batches `pending` in four: their stream was in no copy. They are now `absent`.

A restored craft answers no read until every craft has been up. A restored fleet saves nothing until then either.
Each answer to a roll call is about 25 bytes longer for each stream of the caller.
