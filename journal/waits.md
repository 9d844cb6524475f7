# Why the remaining waits are needed

An independent model checked this page, and those that it found to be choices say so. Each proof gives two runs that look the same to every craft that answers, with at most two bad disks. An *image* is an old
disk that its craft cannot tell from its own. O is the origin.

**A keeper is off with its origin.** The keepers are A, B and K, and K is off. Run 1: batch b was never sent. Run 2: O saved b with B and K.
Before it spread, all three went off; O returned with an image from before b, and B with one too. `absent` is wrong in run 2,
and `saved` in run 1. Saving b again in its place takes a term without K, which would erase any later batch of run 2 that only K holds. Four keepers, three to a save, would move the wait to two absent ones, for a third more traffic.

**A roll call awaits the last craft, X.** O has lost its disk. Run 1: X was simply off. Run 2: O saved b on an island with X and Y,
and Y returned with an image from before. A read must hold b in run 2, and nobody who answers has it. Only giving up saves on islands, or the second bad disk, would shorten it.

**A quorum of voters.** Let two sets both be enough, and share at most one craft, V. O claims with the first, and saves. O and V
return with images, and O claims with the second. Nobody there knows of the first term, so history forks. Any two quorums
must therefore share two. Of an odd number, the voters that a bare majority lacks make another with any one of its members, so not every bare majority can be one.

Some can. We let one count if it had the same two voters as any other, keepers first. Spin and 200 storms passed, and three of five then
ended the wait. But quorums of an odd number had shared three voters, and now shared two. An image of the origin with two bad voters, which had been
survived, could fork, and the storms' budget had to shrink to match. A fault may cost time, never a right answer, so it was undone.
No rule is quicker at the same safety: three of five share only two with some four. But that safety is more than the two bad disks that are promised, so for odd numbers the last vote is a choice.

**The keepers of a bid that a quorum recorded.** Run 1: O died before it heard the votes. Run 2: it heard them, saved b with the
absent keeper and one other, and both O and that other returned with images.

**A crashed craft of 0.2.0, upgraded before its keepers.** Its disk has a last batch b. Run 1: b was saved, so a read must hold it.
Run 2: b reached no keeper; O lost its disk, claimed the stream, and told the sensor `absent`; b was saved anew; then O was restored
from the disk with b, and upgraded, while its new side had heard none of this. Counting b doubles it.

**Two keepers with full disks.** Neither can write that it has resigned, so a restart undoes it, with no harm to either disk. Run 1: nothing
else happens. Run 2: a second copy of O is beyond a cut, with b in flight. Both keepers restart on its side, and take b. `absent` is wrong
in run 2. The manual counts those two as bad disks, so this is beyond the promise, and a choice. One such keeper cannot make a quorum, so its word is taken. The test for this wait found that a claim kept
to the first of the two even after that one could write again. It now turns to the other.

**A fleet that is all copies saves nothing until all are up.** The API gives each craft's finished streams as one round, and the manual
has the fleet go on from the newest copy. Let O pick round r while X is off. Run 1: X's copy is as old as the rest. Run 2: it is from a history that
had finished r. Then either O's new batches are covered by that, or X's copy is not used. This holds for today's API only: with a `finished` for each
life, the wait could go.

**A lost disk's old feeds await keepers that lost theirs in the same term.** If two have, O's is the third bad disk. Run 1: b was never sent. Run 2: it was
saved with those two, and spread only to X, which is off. Three are beyond the promise, so this is a choice too. This wait used to apply however long ago they had recovered, and so to every stream after a restore of the fleet.
Now each roll call notes every craft's newest term, and a disk is trusted for all later ones.

**And they await most craft.** Retired craft that have not heard of it answer as any others, though later terms have passed them by. So with any craft unheard, all who
answered may be such. Only awaiting all is safe. We await most, since one craft that is off is common, and most of a fleet retired unawares
is not. That is a choice, and the rest is [open](losses-that-are-left.md#most-are-ghosts).

**Two running copies of a craft.** Either can save a batch with two keepers at any moment, without the other hearing of it in time. A read at the other that starts
next must hold it, and looks the same as if there were none. So a copy that knows of its twin must refuse, or ask every craft before each read. That would work only while all are up, and was not built: stopping one copy ends it.

**A craft with one neighbour** cannot open a term, so its old feeds stay `pending`. That is [a choice](bugs/leaf-never-decides.md).

**A restarted craft's last batch.** With two keepers, a save is: floor on disk, both keepers note it, `saved`. Run 1: the craft died just before the notes. Run 2: just after
`saved`. Its disk is the same, and it restarts out of their reach. `saved` lets the batch hide in run 1, and `pending` takes it back in run 2. A third commit would part the runs, but
nobody knows at the second whether the third keeper will answer, so nearly every batch would pay. Saying `saved` is a choice: it is true, and the batch shows once its craft or the other keeper is up.

## What images can do

**A fork.** Let a stream be extended, or absorbed, with the word of a set of craft that is not all. Two such sets then differ. O and the craft
that they share come back from images, and O asks the second set. Everybody there sees what they would see if the first had never been asked. So this design forks under
enough images, unless one craft that is off stops every stream from going on after a restart, and from being absorbed. A quorum sets how many are
enough: the origin's and two voters', or three if the voters are odd in number.

**One name for two streams.** Two boots from one image, each cut off, have the same bits and hear the same. Only chance can name their streams apart, and
no finite name is sure to. The key has 24 bits left for that, so it is one such pair in 17 million. More would take a wider key, in every token. A disk that is known to be lost or copied takes a round above all that its witness knows.

**A copy that is written over the same files** leaves no trace only if it is an image of the folder. An empty file is now made before each `saved`, where it was
every 10 s. It is not synced: a commit of the file system's journal for each batch would add about 1.7 GB a day, by estimate. So a power cut may take the last 5 s of those files.
The journal's times [then tell](bugs/copy-written-in-place-is-not-noticed.md#after-a-power-cut), unless all files are touched and keep their times, as by `cp -a`, or only the non-empty ones are written, without theirs. That rest is a choice, not a proof.

`tests/replication/test_waits.py` pins each wait's condition, and its end.

## Others

**`version` while a craft is off** is in [Bounded streams](bounded-streams.md#a-craft-that-is-off).

**A cut-off craft accepts a retired craft or a dropped key.** It hears the same whether or not the command was given, and must work in a partition.
