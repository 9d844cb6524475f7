# Chained boots on real craft

The core's rules are checked in the simulation. This page is about what the node adds, and what only real craft showed.

## Two learners

The head's learner goes on from boot to boot by its log, so a reboot changes no answer: `test_kill_9_at_any_moment_leaves_the_state_of_no_crash` compares
its state byte for byte. The piece's learner starts from nothing and is never stored, since its boot ends with the process. While a head holds nothing but
its piece, one fold serves both.

The node makes fine pieces, and only on radios does the core coarsen them. The prototype mended from coarse ones, and one world in six then had a wrong set of patterns.

Bodies are given to the fuser under their head's stream, and not under its gossip key. I first used the key. An id that no craft has adopted yet hashes that name, so an upgrade
changed it. `tests/released` caught that, and also that mending the heads of an old release at once changes such ids. They now wait for their craft's next batch.

## Migration

One transaction replaces all records and takes in the old checkpoint, which is then ignored. The folder is judged before that, and a copy gets the file
`restored` first: a copy of 0.5.0 is known only by its files' times, which the migration overwrites. The learner goes on from its fine body.

## What the fault runs found

| Found by | Fault | Mended in |
|---|---|---|
| `kill`, `disks-in-turn` | [The client doubled batches in two ways](calls-in-flight.md#two-doubles-that-were-my-own) | The client |
| `crash-loop` | A call in doubt got its first `saved` with no `n`, whenever its boot had had two feeds | The core keeps the places of its last saves |
| `old-disk`, `twins` | A craft that was restored twice from one copy took the same round again. While it wrote, its own greater head never reached it, so its roll call stayed open and readers called its new batches finished | The core |

The checkers were wrong too, each time by being too strict. A call can have a second place without ever having been in doubt, as only the first call on
an old feed is answered `pending`. And a save belongs to the copy that answered it, not to the one whose sensor made it.

An image cannot be made of a folder, so the scenarios rename the real folder aside, run the craft on a copy, and then put the real one back.

## Coarse pieces lose vessel time

`wakemap chaos restore --craft 12 --range-km 5 --loss 0.02` broke `exact statistics` in two runs of two. In the first, the mended heads held 15,066 s where the rows
had 16,075. With fine pieces on the radios it kept every promise in two of two. A coarse body lacks the rows since its last review, and a mend makes that
final. Fine pieces cost the channel 92 kbit/s in place of 71, which [proved to be the worst case](the-last-losses.md#pieces-are-fine-on-radios-too). They are now always fine.
