# Why the remaining waits are needed

Each proof gives two runs that look the same to every craft that answers, with at most two bad disks. An *image* is an old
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
No rule is quicker at the same safety: three of five share only two with some four.

**The keepers of a bid that a quorum recorded.** Run 1: O died before it heard the votes. Run 2: it heard them, saved b with the
absent keeper and one other, and both O and that other returned with images.

**A crashed craft of 0.2.0, upgraded before its keepers.** Its disk has a last batch b. Run 1: b was saved, so a read must hold it.
Run 2: b reached no keeper; O lost its disk, claimed the stream, and told the sensor `absent`; b was saved anew; then O was restored
from the disk with b, and upgraded, while its new side had heard none of this. Counting b doubles it.

**Not proved, but chosen for safety.** A fleet that is all copies saves nothing until all are up: a stream outside the rounds could, but would
need a new form of `finished`. A lost disk's old feeds await disks that were never in doubt, however long ago the others recovered: terms would have to
record their members' lives. And two full keepers of one stream leave its old feed `pending`, since with the origin's they could make three bad disks.

**A saved batch with one running holder** is no such case. That holder cannot tell it from a batch that only the origin shares, and
which two bad disks would take back off the map. But `saved` could wait until two keepers have written that it is published.
That doubles each save's round trips and the keepers' commits, and has not been built. A test is expected to fail.

**`version` while a craft is off** is in [Bounded streams](bounded-streams.md#a-craft-that-is-off).

**A cut-off craft accepts a retired craft or a dropped key.** It hears the same whether or not the command was given, and must work in a partition.
