# Saved means in the model

**Problem.** In 0.2.0 only the counts were exactly once. What reached three disks was the dead-banded
body: after 300 s, 69 to 93% of the measured weight was published, and nothing flushed the rest. A
restart guessed at it, and ended with 0.87 to 1.20 of the truth. Leaving every fourth batch out of the
statistics failed no test.

**Choice.** Each batch is held at three resolutions.

| Where | What | Bound |
|---|---|---|
| The origin's ledger | The learner's exact state, and the batches since with their hints | 64 batches |
| The origin's and keepers' ledgers | The fine body: every batch, rounded | One body |
| Every replica | The coarse body, *settled* to the fine one after 6 s of quiet | One body |

## Ordering a fine and a coarse body of one n

These were weighed on paper; only the last was built.

| Option | Why not |
|---|---|
| The origin saves an empty batch that flushes | A sunk craft cannot, and it needs a quorum for something that is already agreed |
| A second register holds the remainder, as an overlay | The next step still builds on the coarse body. A sensor that sends every 15 s would cause a whole remainder each time, and the map would step back whenever it resumed |
| A counter of all changes, settlings included | A keeper that settles n and an origin that goes on to n + 1 would give one number two contents |
| **Mark = 2n, plus one once settled** | Chosen. Whoever holds the fine body makes the same bytes, so it needs no agreement, and the next batch builds on it |

The price: if keepers settle a stream behind a partition while its origin goes on, their side cannot
apply the next step, and needs the whole summary. After any partition longer than a minute it needs
that anyway.

The quiet time is 6 s because a radar scans every 2 to 5 s and the interface allows 10. Keepers wait
1.5 s more, so that they seldom repeat the origin.

## What we had not foreseen

- A keeper used to rebuild a missed batch from gossip. Gossip no longer has the fine body, so every
  lost `Append` would have cost a whole one: at 15% loss, about a kilobyte a second for each craft. The
  origin now remembers its last 16 steps, and what each keeper has acknowledged.
- A claim used to ask only for *newer* summaries. A craft with an empty disk has the newest version
  from gossip, but coarse. Copies are now ordered by version and then by having the fine body.
- Passing the step along with a summary was an optimisation that three callers had to get right. The
  replica now derives it, at about 10 µs for each of four craft.

## The log

A batch is 9.6 KB, and goes into the same SQLite commit as its summary, so there is no second fsync and
no order to get wrong. Each entry carries a hash of the fine body before it. So replay needs no
deletions, stops at leftovers, and notices both a history that the stream has left and a processor
that rounds differently. In those cases the learner goes on from the fine body.

A checkpoint is due after 48 batches, and is written after the reply. One in 48 would otherwise lie in
the slowest 1% of saves.

## The merge rule in Python

`_steps.pyx` held the rule, a flat log and the packing in 327 lines. The rule is now one comparison in
`Replica.lacks`, and the log a deque. What stays native is the Rice code, and the scans over a version
vector.
