# The losses that are left

We wrote a proof for each, and an independent model read them. It accepted two. The others hold only for this design, or only for a time, so those are **open bugs with a fix left**, which each names.

O is a craft with an empty disk, unless it has an *image*: an old disk that it cannot tell from its own. A *ghost* was retired while off, and has not heard of it. O's bundle is from before that; a newer one avoids every case with ghosts.

## Proved

**An image answers a read.** See [the manual](../docs/promises.md#the-one-exception). A copy from the last seconds before a power cut is [a choice](waits.md#what-images-can-do).

**All that O knows of are ghosts.** It assumes that a craft answers reads once every craft has been up, and that `add` and `retire` work while most of the old roster is off. O's roster lists O, U and V.
Run 1: all three were off, O lost its disk, and all start. Run 2: while U and V were off, craft were added, U and V were retired, and O saved b with the new ones. Then O loses its disk, and starts beside U and V, out of the others' reach.

The three disks, the bundles and all messages are the same. O must answer in run 1, so it answers in run 2, without b. Refusing would mean that no lost disk recovers without an operator.

## Most are ghosts

G is most of the fleet, with the keepers and a quorum of the voters of O's stream. It goes off.

| Run | Then | b is |
|---|---|---|
| 1 | G has sunk, and is retired. The sensor sends b | Saved with the rest |
| 2 | The rest go off too. The sensor sends b, and O loses its disk before anybody has it. G returns | `absent`, and saved anew |
| 3 | As run 1, but the reply is lost. O loses its disk, and starts beside G, which had not sunk | Both |

The rest cannot tell run 3 from run 1, nor O and G from run 2. The two sides' terms also fork, which can lose batches.

| Fix left | Why it is not built |
|---|---|
| A lost disk's old feeds await every craft, as its reads do. One line | Each lost disk would leave a batch `pending` for as long as any craft is off, which 0.5.0 promised against. That fault is ordinary, and run 3 is not. It is a choice |
| Keep such a repeat apart from the sums, under its feed and number, until every craft is heard. And write to no old stream in doubt | A second kind of register, and three rules. The proved case would fork as before |

## Two are ghosts

O saves b beside them, in a stream of a round that depends only on what the three know. The rest may have finished that round without them. `finished` then claims b, and nobody counts it.
While ghosts are not shut out, [fewer rounds are finished than O skips](bugs/unaware-retired-craft-mislead-a-lost-disk.md). An era awaits two of them too. That leaves ghosts that were shut out unheard, which count as bad disks.

*Fix left.* O knows that it never absorbed that stream. On hearing of the finished round, it could absorb it into a new one. Every craft takes "finished" to mean "drop it", in its replica, ledger, tokens and verdicts, so each would need the exception.

## An image, and keepers that are retired

O saves b with U and V, in a new stream on an island, and comes back from an image of the moment before. U and V are retired while off. O and the rest see what they would if those had sunk, so they finish that round.
The hand-over is then ignored. **That is one bad disk, so it breaks the promise.** With the file `restored`, O knows, and waits.

| Fix left | Why it is not built |
|---|---|
| Finish no round until every retired craft is shut out. One line | One sunk craft would make every craft's `version` grow, where 0.5.0 promised that `retire` ends that. It is a choice |
| On first finishing past a retired craft, list the streams that this covers. Absorb any other that it hands over | It needs the same exception as above |

## Images fork a stream

Let A and B be two sets of craft, each of which is enough to open a term. O does so with A, and saves. Then O and all that A and B share come back from images, and O starts beside B. Everybody there sees what they would if A had never been asked.
Only a set of all craft has no such rival, so in this design a quorum only fixes how many images it takes: the origin's and two voters', or three if the voters are odd in number.

That is more than the two bad disks that are promised. With three, no protocol keeps every saved batch, since one may be on only those three.

*Fix left.* Begin a new stream at each boot, absorb none until every craft is heard, and keep repeats apart as above. One craft that is off would then make the model's state grow with each restart.

## A craft that was added after the copies

See [the hand-over after a restore](bugs/hand-over-doubles-after-restore.md). *Fix left:* each link would have to compare eras before it carries a summary.
