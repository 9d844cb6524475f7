# What no protocol prevents

Each proof gives runs that are the same, bit for bit, to the craft that must act. It assumes only the promises that it names. O is a craft with an empty disk, unless it has an *image*: an old disk
that it cannot tell from its own. A *ghost* was retired while off, and has not heard of it. O's bundle is from before that; a newer one avoids the first three cases.

## All that O knows of are ghosts

*Promise: a craft answers reads once every craft has been up.* O's roster lists O, U and V. Run 1: U and V were off, O was too and lost its disk, and all three start. Run 2: while U and V were off, craft were added,
U and V were retired, and O saved b with the new ones. Then O loses its disk, and starts beside U and V, out of the others' reach.

The three disks, the bundles and all messages are the same. O must answer in run 1, so it answers in run 2, without b. Refusing would mean that no fleet ever recovers from a lost disk.

## Most are ghosts

*Promises: retiring sunk craft lets the rest go on; and after a lost disk, an old feed is decided while a minority is off.* G is most of the fleet, with the keepers and a quorum of the voters of O's stream. It goes off.

| Run | Then | By the promises |
|---|---|---|
| 1 | G has sunk, and is retired. The sensor sends b | b is saved with the rest |
| 2 | The rest go off too. The sensor sends b, and O loses its disk before anybody has it. G returns | b is `absent`, or is saved now |
| 3 | As run 1, but the reply is lost. O loses its disk, and starts beside G, which had not sunk | |

The rest cannot tell run 3 from run 1, nor O and G from run 2. So b counts on both sides, and sums cannot be parted. Either promise could be given up: every lost disk's old feed would await the last craft, or every
retirement of most craft would await them. Those are ordinary faults, and run 3 is not, so both stay.

This proves a doubled batch. Today the two sides' terms also fork, which can lose batches. That part has no proof. It would go if a disk in doubt wrote to and absorbed no old stream, and epochs rose with each retirement.
We did not build that: it is three rules and a record in the ledger, and the first case would fork as before.

## Two are ghosts

*Promises: a craft that reaches two others saves; `finished` is one round, and covers every stream below it; and shutting a craft out ends every wait for it.* Run 1: O, U and V are an island, and the rest are off. O saves b in a
stream of some round r, which depends only on what the three know. Run 2: U and V were shut out unheard, and the rest went on with O until they had finished round r, as they must in time. O then loses its disk, and starts beside U and V.
It picks r again, and `finished` claims b without counting it.

So ghosts that are shut out count as bad disks. For those that are not, [fewer rounds are finished than O skips](bug-unaware-retired-craft-mislead-a-lost-disk.md), except by an era. That exception is a choice.
An era that awaited them would not cover what an image or an added craft brings of the history that the fleet has left, which [doubles batches](bug-hand-over-doubles-after-restore.md). And a skip past each era would leave a craft 85 lost disks or moves.

## An image, and keepers that are retired

*Promise: a craft with an intact disk finishes rounds without retired craft.* Run 1: U and V sink, and are retired. Run 2: O first saved b with them, in a new stream on an island, and came back from an image of the moment before.
O and the rest see the same, so they finish that round. When U and V hand over, `finished` has long claimed the stream. To count it then, a craft would have to know that it was never absorbed, and so remember every stream that was.

Only awaiting every retired craft would do, and then one sunk craft would make every craft's `version` grow, until it is shut out. With the file `restored`, O knows, and waits.

## Images fork a stream

*Promise: after a restart, an old feed is decided while some craft are off.* Let A and B be two sets of craft, each of which is enough. O's sensor has sent b. Run 1: O restarts beside A, where a keeper has b, and calls it saved.
Run 2: nobody in B has b, and O restarts beside B, and calls it `absent`. Run 3: first as run 1; then O and all that A and B share come back from images made before b, and O starts beside B.
B sees run 2, so the sensor's repeat is `absent`, and b counts twice.

Only a set of all craft has no such rival. A quorum fixes how many images it takes: the origin's and two voters', or three if the voters are odd in number. That is more than the two bad disks that are promised. With three, no protocol
keeps even the brief's first promise: a saved batch may be on only those three.

## An image answers a read

See [the manual](../docs/promises.md#the-one-exception). A copy from the last seconds before a power cut is [a choice](waits.md#what-images-can-do).
