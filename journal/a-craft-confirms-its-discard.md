# A craft confirms its discard

## The problem

[Generations](a-row-states-its-generation.md) are exact for a sensor that states one. A plain HTTP sensor states none, and [a trial](reports/trial-of-pages-discards-and-keys.md) found three cases in which it fared worse than with release 0.8.0.

| Case | What went wrong |
|---|---|
| Repeats | Discarded calls without ages returned to the map when they were repeated after a restore of the whole fleet |
| Calls in doubt | Good ones were taken if their craft retired without a save since the discard |
| A forgotten discard | After a restore on new machines with old bundles, it came back and took all rows since the restore |

## Why a feed's name is not enough

A feed's name has the generation in which it was opened, and we hoped that this would do. But a sensor may keep one feed for good.
Take two histories. In the first, calls 1 to 5 come before the discard, and in the second after it. Then the whole fleet is restored from before both, and the sensor repeats them.
The disks, the calls and the generation are the same in both. So only something that was written at the discard, and outlives the restore, can tell them apart. That is the roster.

## The rule

A craft replies to its discard with a `Confirmation`: the generation, its last boot that has a batch, and the last call of each of its four latest feeds. Calls that still wait for their fold count too.
The command puts that into the next roster, which it sends anyway, and craft remember it with their discards. It has three uses.

1. A call that it covers is only counted, whenever it comes and whatever age it gives.
2. It shows that a retired craft had heard. Its calls in doubt are then judged as it would have judged them.
3. A command that finds the discard forgotten looks for a later boot in the old generation. If there is one, it holds the discard back, says so, and leaves the choice to the administrator.

The confirmations of release 0.8.0 serve for the first two. A confirmation adds up to about 80 bytes and its craft's name to the roster. Saves and summaries are no larger.

## Options

| Option | Verdict |
|---|---|
| Take every repeat on a feed from before the discard | No. It takes the good calls of the second history |
| A discard ends all open feeds | No. A sensor must still repeat its calls in doubt there, so the same two histories remain |
| The craft saves an empty step when it hears | Not built. It would mend only the calls in doubt, and only if keepers are in reach |
| Ask for the last calls before signing, to spare a roster | No. Calls that came between the question and the discard would be left out |
| Put the later boots' pieces back, as 0.8.0 did | Not built again. It is the only exact answer to a forgotten discard, but it was [most of the old design's faults](a-discard-that-returns.md) |
| A restored craft on a new machine refuses writes until a command has come | Not built. It would lose nothing, but every such restore would need the administrator, also in a fleet that has never discarded. Images would pass it |

## In the simulation

`lab/dst/discards.py` now has plain sensors. Three in ten of their rows have no age, their feeds' names carry generations, and they repeat old calls. Their clocks are right, and their craft keep their memory of discards.
The judge allows one kind of escape: a row without an age, whose call came after the command, and which the craft did not have on its four latest feeds when it answered. A good row must stay from one second after the generation's own, since that is all that dates it.

| Run | Seeds | Failed |
|---|---|---|
| Without confirmations | 0 to 29 | 5: four with a row that escaped, and one with a call in doubt that was taken |
| With them | 0 to 79 | 1. In seed 79 a craft heard a late discard, and retired before it saved again |
| With them, and craft that forget on new machines | 0 to 29 | 1, in which good rows were taken. The simulation has no command that holds a discard back |

## What cannot be mended

| Case | Why |
|---|---|
| A call without an age first arrives after the discard | It has the same bytes whether it was measured before or after |
| Its craft did not answer the command, or had lost that call by then | The two histories above then have the same roster too |
| It is on an older feed than those that are named | With N feeds, each at call 1 or 2 at the discard, all 2^N cases need different answers after a restore. A roster of bounded size cannot tell them apart. The number four is a choice |

Such calls are learned, the manual says so, and a second discard takes them.

## What was left open

Only a command could hold a forgotten discard back, and no craft confirmed a late one. [Later rules](a-doubtful-discard-is-refused.md) closed both. They deleted the third use above, and the last boot that a confirmation named for it.
