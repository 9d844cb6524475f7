# A restore, and its era

Restoring every disk, each from a copy of another age, forked history. The craft that came up first went on
from Monday's state. Tuesday's copy then brought another heir of the same stream (11,250 rows for 6,250), or a
tombstone that dropped the live stream (3,000 rows gone). Sums cannot be subtracted, so the fork has to be prevented.

## Telling a copy

| Option | Verdict |
|---|---|
| A flag that the operator gives | Forgotten when it matters. Kept only for images, as the file `restored` |
| Inodes and ctimes, which no program can set | Built first, and broken by an independent model within the hour: a `chown` that changed nothing made a healthy fleet save nothing |
| Inodes and times of birth, from `statx` | Chosen. Where a file system has none, one empty file's ctime stands in |
| Ask two keepers and the voters after every boot | A minority would answer no read after a reboot, and an island's new stream is still missed |

A copy that is written over the files in place keeps both. So each boot replaces an empty file that the ledger names, and another
is named after each commit that saves a batch. `rsync --inplace --delete` removes those, as an independent model showed, but sets back the time of the last that it leaves. Empty files fit a full disk. A folder of an earlier release has no stamp, but
files that were written before they were born are a copy.

Unnoticed: an image; an earlier release's folder, copied without its times; and a copy from the last 5 s before a power cut, written in place by `cp -a`, or without the empty files. A move to another file system costs a needless roll call.

## What a craft in doubt may do

| Option | Verdict |
|---|---|
| Nothing until all have answered | Safe. But with one drone charging, a lost disk would stop saves for hours |
| Lean on any craft that is not in doubt now | Not safe for claims: one that has ended its own roll call has not got back its votes or what it kept |
| Claims lean on disks that were not replaced since the term began; a new stream on any that is not in doubt now | Chosen. A living fleet behaves as before, and a restored one waits for its last copy |

A new stream needs only a round that nobody has finished. Every craft takes part in finishing, so one witness will do.
A craft that lost its disk learns the fleet's greatest round from its own roll call.

## The copy that nobody used

The roll call cannot hear a copy that is still in a drawer. Two designs were dropped on paper. Holding a copy's contents
back until its fleet is known needs two rounds of answers, and a ledger that is rebuilt while running. Freezing the old
streams for good keeps them in `version` for ever. Instead, if most answers are in doubt, rounds jump by 16,384 to
32,768. Old streams take no batch, and are finished in the very batch that absorbs them, so whatever the abandoned
history made is covered. About 250 such eras fit. The storms found that a craft which had heard all answers still said
that it was in doubt, so that its neighbours jumped twice.

Eras left three holes: half of the craft merely off, the seconds before the first absorption, and copies from two restores. [A trial](a-copy-on-trial.md) closed
them for copies. Eras remain for a late disk that is no copy: an image, or an added craft that was only off.

The same model showed that a spare which had never run was taken for a witness, so 1,000 saved rows were erased. An added craft
now counts as one only after it has asked one. A craft that no other copy's roster lists is still not awaited: what only its copy holds is dropped.
It also found a circle, now cut: a sensor that was ahead needed a claim, which a full keeper held up while the disk was in doubt.

## Checks, and cost

`tests/replication/test_restores.py`, `tests/node/test_place.py`, `models/restores.pml`, and `python -m wakemap.lab.dst --restores`.
The first 45 such storms left batches `pending` in four: their stream was in no copy. They are now `absent`.
Another left a closed stream whose fine body no copy had, which is now claimed and so settled.

A restored craft answers no read until every craft has been up. A restored fleet saves nothing until then either.
Each answer to a roll call is about 25 bytes longer for each stream of the caller.
