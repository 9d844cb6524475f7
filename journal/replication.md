# Replicate summaries through fixed keepers

Keepers have since become [changeable](terms.md), which replaced the claim described here.

**Problem.** Every craft must count every saved batch exactly once, through crashes, restored disks
and partitions, with bounded state. A ten-minute partition leaves 180,000 batches on the wrong side.

**Choice.** Each stream has one writer, and the fleet keeps only its newest cumulative summary. A
duplicate is then an older version, and is ignored. The hard part moves to one question: after a
reboot, possibly from an old disk, which summary is the newest? Three fixed keepers answer it, much
as acceptors do in Paxos: two acknowledgements to save, all three promises to take over.

The first five options were ruled out with an abstract model before this code was written; its
figures were not measured again.

| Option | Why it lost |
|---|---|
| A set of seen batch ids, with replay | Grows for ever; a ten-minute partition replays 576 MB |
| A counter only on the origin's disk | A restored disk reuses numbers, and saved batches vanish |
| A new stream at each boot, folded into an archive | A rolled-back archive erased saved batches; without one, 3,000 streams a day |
| Two witnesses voting in a chain | Three round trips, and one dead witness stalls the save |
| Publishing on one keeper's word | Two rolled-back disks doubled a batch |
| Claiming with two of three promises | Safe only if no keeper's disk is ever bad |
| Writing the origin's and the keepers' disks at once | Saves one fsync, about 3 ms. But then a keeper being ahead of the origin no longer proves that the origin's disk is old |

## Decisions made while building

- **Nothing private survives a reboot.** The learner resumes from the published summary alone. One
  path then serves a restart and a lost disk, and keepers need nothing that the fleet does not have.
- **The origin tells its keepers when it publishes.** That costs 1.4 kbit/s. It starts gossip from
  four craft in place of one, and a batch is counted at once even if the origin dies with the reply.
- **Claims are lazy,** and begin only when all keepers answer. A restart with no sensor costs nothing,
  and half a claim cannot block an unpublished tail.
- **The roll call rides on the cards.** Asking each craft directly would need a handshake with each,
  and would never end where radios reach only their neighbours.
- **Feed ids and tokens carry a keyed checksum.** Either can prove a disk old and stop a craft's
  reads, so a typo must not pass for one.
- **A stream that lacks a keeper for good is left** once a full set is in reach. Otherwise a sensor
  that began on an island of three would stay one failure from a stall for ever.
- **Keepers are random, not near.** [Both were built](near-keepers.md). The price shows when links
  are cut to 8 km after the fleet has formed: 289 of 300 craft started a new stream, once
  (`benchmarks/radio_model.py --fault range`).

## Why a craft that lost its disk waits for everybody

Any three craft that are cut off must be able to save. So any two craft may be the only other holders
of a batch that this craft called saved, and the craft no longer knows which. Hearing from all but
one would do if all other disks were sound. With one more bad disk in the budget, the absent craft
may be the last holder. Waiting less therefore needs a smaller fault budget, or islands that cannot
save. We kept both, and a harbour ends the wait by retiring the absent craft.

## The case that cannot be solved

Take two runs. In A, a craft's disk is in state D, the craft stops, and it boots again on a side of a
partition where nobody knows more than D. In B, the craft went on from D, saved a batch on an island
with two others, and stopped; then its disk was restored to D and it boots on that same side. In both
runs the craft reads the same disk and receives the same messages, so it behaves the same. Answering
is wrong in B, since the read lacks an own saved batch. Refusing in A means that no craft may answer
after any restart while two others are out of reach, which in a fleet of 300 is always.

So only something outside the disk can tell them apart: a token or a feed id, both of which do, or a
hardware counter that a restore cannot roll back. An administrator can also remove the case: start
a restored craft on an empty data folder, which is always safe. The batch itself is neither lost nor
doubled in B.
