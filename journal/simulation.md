# Deterministic simulation of the replication core

The rules of replication had been checked on an abstract model. That says little about the code,
which adds timeouts, failure detection, addresses and gossip. So `wakemap.lab.dst` runs the
production `Craft` on a fake clock, disk and radio. A failure is a seed, and a seed replays exactly.

    python -m wakemap.lab.dst --seed 0-999        # search
    python -m wakemap.lab.dst --seed 7            # one trace; --messages adds every datagram

## Method

A storm is one or two rounds on 3 to 12 craft: 8 to 25 s of faults under load, then a heal. Within
30 s every batch must be decided, every craft ready and every replica identical. Then each craft must
save a fresh batch within 5 s. Each seed draws its own few kinds of fault and its own few victims, so
that rare pairs of faults meet often.

- **Ticks are the node's:** `Craft.tick_at`, with its jitter. The change from a fixed tick failed the test
  of a thousand restarts, with 10.5% more memory where 10% is allowed. Logs of 64 heartbeats were still
  filling, which takes over three minutes. Cards now log 16.
- **Bodies list calls.** The model is replaced by a list of the calls that were folded. A total could
  hide one lost and one doubled batch; a list cannot. Every published body must be a beginning of the
  stream's one history.
- **The checker runs after every step,** not only at reads. It decodes each commit as it lands, so
  "three disks" means three ledgers, not three acknowledgements.
- **The fault budget** is two bad disks (wiped, restored, retired, or copied to a second running craft)
  among any stream's origin and keepers. It is renewed when every craft has checkpointed. Crashes,
  pauses, full disks and network faults are unlimited.
- **The unsolvable case** excuses a read that lacks an own batch only if all three hold: the batch
  was called saved from another disk than this one; this disk has not been in doubt since; and no
  craft that had the batch published was in direct, calm reach from 2 s before this boot on. It arises
  in about one storm in six, since storms restore and copy disks freely.

## Bugs found

Each has a regression test in `tests/replication/`, except number 8 and the forged promise in 4. Seeds belong to the code of the
time: any change to the core or the storm reshuffles them. None of these lost or doubled a saved batch.

| # | Found by | Trace | Fix |
|---|---|---|---|
| 1 | 2 seeds of 600 | A claim for epoch 14 is under way. Gossip brings another copy's epoch 15 into the ledger. The keeper's refusal, "15", is now no news and is dropped. The claim never ends, and its batches stay pending | A refusal goes to the claim first (ec86fc1) |
| 2 | The same seeds | A sensor talks to two copies of a craft. Each takes the other's stream, and the loser makes a new one: ten streams in 1.5 s | After one new stream the copies take turns for 30 s (df1def0). A first try, taking turns above two contested streams, still left 18 |
| 3 | Reading | An old disk learns of its own batch by gossip, says `saved`, and dies before the fsync. It boots looking intact | Say `saved` only after that fsync (ec86fc1) |
| 4 | Reading | Any member could fence a writer, answer a claim with a summary of its own, or name itself a keeper in a forged summary. An epoch or count at the wire's limit overflowed into a ledger that could not be read | Replies count only from the stream's keepers; keepers never change; versions stop at the limit (ec86fc1) |
| 5 | 1 of 1,200 | A newcomer knows craft 0 at a dead address. Pongs from the live address, a seed, keep the dead one "up". It never catches up | A reply vouches only for the address that it came from (92f77c8) |
| 6 | 1 of 1,200 | One datagram from an old address replaces the address on a keeper's card. The keeper is not silent, so nobody looks for it, and a claim waits for ever | Go back to the card's address when another fails (beb0ded) |
| 7 | Fuzzing | A well-formed lie forks one stream. Honest steps no longer fit it, every reply fails there, and all later streams starve | Take the rest of the reply, then raise (ce9eb1e) |
| 8 | 2 of 1,800 | Late replies stretch the timeout to 4.5 s. A claim skips a keeper that is down or busy, and waits that long to ask it | Ask each keeper on its own clock, at least every 2 s (7756552, a4fc7ae) |
| 9 | 1 of 1,800, by the memory bound | A craft answers pings before any roster or card names it. It counts as a possible third keeper, but cannot be chosen. So each new stream is outgrown at once: 1,583 streams, and 8,827 in the regression test | Count only members (ddd37db). Storms now bound streams too |
| 10 | 1 of 1,800 | A waiter for the disk that waited again ran at once, ahead of earlier waiters. With the fix for 3, it recursed without end | Waiters run in order (ddd37db) |
| 11 | Writing the checker | A pending batch whose keepers were then retired was called saved on two disks, or one. The checker first excused this as a disk lost after the save | Other craft stand in, and the excuse is gone (90cf50d) |
| 12 | 1 of about 1,300 | A floor (below) on a restored disk outlived the roll call. The next boot answered without a saved batch | A roll call lifts all floors (df1def0) |
| 13 | Timing partitions at 80 ms | A neighbour once said that it could not keep. It was asked again only after a silence, and in an island of three it answers a pull too often for that. The island never saved | Ask again by the age of the last pong (f632de5) |
| 14 | Seed 10182 | One copy calls a batch saved while the other still awaits its acknowledgements. The next number reaches the second copy and is called `invalid`, so the sensor drops it | Answer `refused` (4749b09) |
| 15 | Seed 11444 at 4749b09 | A keeper's second copy dies. Its late replies keep its address "up", and its last round trips, 2.6 s, space out the pings that would condemn it. The live copy is heard from, at the address on its card, and ignored. A fresh save takes 9 s | The card's address wins when heard, and is pinged when another misses (fbc3dcd) |
| 16 | Seeds 11159 and 11744 at 4749b09 | Two copies take turns, but each turn is a claim, which needs all keepers. Every change of reach costs each copy a stream: 11 and 12 in a round | A copy that lost a stream waits 2, 4, 8, 16 s between new ones (fbc3dcd) |
| 17 | Seed 313, with the fixes for 15 and 16 | Reboots forget that wait. And a stream with two keepers is replaced 0.1 to 0.2 s later, when a third comes into reach: 11 streams | Two keepers do for 5 s (fbc3dcd) |

Numbers 10 and 12 came from this work's own changes. Number 13 escaped 2,000 storms, because a storm
demands progress only after the heal.

Two wrong guesses were the checker's. It first held a batch against the copy that folded it, though
the other copy had called it saved. And it expected progress from a new craft whose seeds had all left
before it met anyone; that craft needs a start with other seeds.

## Restarting in a partition: the floor

A craft must not answer reads without a tail that it may have called saved. A partition leaves most
craft with such a tail, so any restart during it refused reads until the heal.

| Option | Verdict |
|---|---|
| Ignore unconfirmed tails | Unsound. The acknowledgements may have come and the sensor been told, just before the crash. The mutant "reads await own tails" is this |
| Record each confirmation before saying `saved` | Sound, but a second fsync in every save. Not built |
| Record the stall | Chosen. Healthy saves pay nothing |

After half a second of stall the writer fsyncs a *floor*: the last published summary, which holds
all that it has called saved. The floor is lifted, with an fsync, before any later batch of that
stream is called saved. A boot that finds a floor publishes it and does not await the tail. A craft
that restarts 8 s into a partition now answers after 1.05 s.

A crash within that half second, followed by a partition, still waits. Its disk is the same whether
or not the sensor was told, so only the second fsync could decide it. A craft also still waits for one
keeper of the stream that it last wrote to.

## Time to save after a partition

Seconds from the cut until the slowest craft has saved a batch that was made after it: median and
worst of 12 to 60 seeds. Sensors send once a second, at a random phase. The wait for a third keeper
began with the request for a feed. It now begins with the stall, and grows less with the round trip.

| Fleet, smaller side | Calm, at first | Calm, now | 80 ms and 2% loss, at first | Third keeper awaited 1 s + 4 round trips | Now |
|---|---|---|---|---|---|
| 6, 3 | 2.96, 3.11 | 2.29, 2.59 | 3.75, never (bug 13) | 2.90, 3.38 | 2.58, 2.96 |
| 30, 3 | 2.81, 3.08 | 2.30, 2.47 | 3.74, 6.02 | 2.89, 3.18 | 2.56, 3.12 |
| 30, 15 | 2.44, 2.50 | 1.98, 2.25 | 2.82, 2.87 | 2.44, 2.85 | 2.46, 2.69 |

The wait is now 1 s, or 0.3 s and eight round trips if that is longer. On slow links an island of three
can still miss 3 s, by 0.12 s in the worst of 20 seeds. A wait under 1 s was not tried: the search of a
large fleet takes about that long. With a fixed tick of 0.1 s, the calm islands took 2.2 s, and 2.3 at worst.

One run of 300 simulated craft had all ready 2.0 s after one lost its disk, and 2.4 s after thirty did.
After a fleet-wide power cut with boots spread over 1 s, all saved and answered by 2.4 s.

## Mutants

`tests/replication/mutants.py` removes one rule at a time by editing a function's source in memory,
and names the scenario that must then fail. Scenarios catch all 36. Named seeds were rejected for this
test, since every change to the core moves them. To measure the storms, each mutant also ran on seeds
0 to 259 at 188ea7a. They caught 25.

| Rule removed | First seed | What broke |
|---|---|---|
| The origin fsyncs before it sends | 0 | too few disks |
| A keeper fsyncs before it answers | 0 | too few disks |
| A save needs two keepers | 0 | too few disks |
| A tail needs two keepers too | 0 | too few disks |
| Others stand in for retired keepers | 14 | too few disks |
| A saved number is not folded again | 0 | doubled |
| A keeper finishes an unpublished save | 17 | no progress |
| A feed that was told absent has ended | 0 | absent, yet counted |
| An old feed is absent only after a later claim | 3 | absent, yet counted |
| Feeds leave the table by rank | 14 | absent, yet counted |
| Below a full table is unknown | 3 | absent, yet counted |
| A boot claims a stream before it writes | 0 | a number in its turn is invalid |
| A claim needs every keeper | 113 | a count goes backwards |
| A claim adopts the greatest summary | 3 | a count goes backwards |
| A keeper refuses epochs below its promise | 12 | a count goes backwards |
| Epochs carry random bits | 13 | two claims share an epoch |
| A craft votes only after catching up | 18 | a read lacks an own batch |
| A refused claim starts again | 68 | no progress |
| Two copies share streams before they make many | 15 | 25 streams |
| Reads await own tails | 14 | a read lacks an own batch |
| A floor is lifted before a writer says saved | 9 | a read lacks an own batch |
| A floor is lifted before a later boot says saved | 65 | a read lacks an own batch |
| A lost disk calls the roll | 26 | a read lacks an own batch |
| Only answers to this roll call count | 129 | a read lacks an own batch |
| Doubt is on disk | 220 | a read lacks an own batch |
| A promise counts only for its own claim; a promise is on disk; a roll call lifts all floors; an old disk holds a batch before it says saved | none | Each needs several rare steps in a row |
| A keeper always acknowledges what it holds; a retired craft's claim lapses | none | The origin must die for good in the middle of a claim |
| Reads await the last stream's keepers; a token, a feed, a card or a summary shows an old disk (four mutants) | none | The signs cover for one another, and the checker takes the craft's word for being in doubt |

## Seeds run

About 9,000 storms ran while the bugs above were being found. A storm takes about 0.8 s of one core.
Seeds 10000 to 11999 ran at 4749b09, with 848,000 `saved` answers. No promise of safety broke, and three
seeds missed other limits (bugs 15 and 16).

At 43b687b, CI's seeds 0 to 399 pass, and so do the fresh seeds 20000 to 21499, with 648,000 `saved` answers.
Any change reshuffles seeds, so a pass says little about a rare miss. The spread of the most streams that
one craft made in a round says more:

| Code, seeds | 4 or more | 6 or more | Most (10 are allowed) |
|---|---|---|---|
| Before bugs 15 to 17 were fixed, 0 to 499 | 15.6% | 1.8% | 10 |
| 15 and 16 fixed, 0 to 499 | 14.0% | 2.0% | 11 |
| All three, 0 to 499 | 9.0% | 0.6% | 7 |
| All three, 20000 to 21499 | 10.0% | 0.9% | 10 (seed 20336) |

So the tail is about half as heavy, and a longer search will probably pass 10 again. The waits are in
memory, and a craft that must save within 3 s of every boot and cut has no hard bound.

## Streams under overlapping restarts

A thousand restarts of one craft in a healthy fleet make no new stream. But a craft makes one whenever
none of its streams has two keepers in reach, or after a restart, all of them. With real processes and
three of 30 craft restarting at a time, 1,002 restarts took the fleet from 30 streams to 56, still rising.

Two causes showed. A new stream took the next craft in the same ring, so it shared keepers with the old
one and failed with it. And a keeper that was down was pinged once a second, so its return was missed during
the 0.4 s wait for it. Now new keepers come from outside the craft's other streams, and old ones are
pinged every tick during the wait. A longer wait was rejected: a craft cannot tell a restart from a
partition, so every partition would pay it.

Simulated: 30 craft that save once a second, three at a time down for 1 to 2 s, two seeds. The two changes
were measured together, and not again on real processes.

| Streams after restarts | 99 | 300 | 501 | 1,002 | 2,001 | 3,000 | Most of one craft | Slowest save after a boot |
|---|---|---|---|---|---|---|---|---|
| Before | 44, 50 | 65, 76 | 92, 91 | 118, 117 | | | 8 | 3.26 s |
| Now | 40, 48 | 53, 55 | 59, 62 | 65, 65 | 68, 72 | 72, 74 | 3 | 2.83 s |

The count still creeps, towards 90. Three absent craft cannot take two keepers from each of two disjoint
streams, and a restarted craft's two absent fellows cannot take one from each of three.

## A case that stays open

A craft that is cut off alone is told of two added craft, and saves with them. It then loses its disk
and returns to the others, none of whom has the new roster. Its roll call cannot ask craft that it has
never heard of, so a read without a token lacks those batches until the heal. Nothing is lost or
doubled. This is the unsolvable case again, with the roster as the old disk. A script shows it; no
storm has met it. It could be closed by refusing a new craft as keeper until an older one has shown that it
knows of it, which would stop such an island from saving.

## Not modelled

- The encrypted links and their handshakes, SQLite, HTTP and the real model. A commit is atomic here,
  and a corrupt store is an empty one.
- Radio capacity. Delay does not grow with load, so congestion does not occur.
- Copies of a running process's memory. A second copy always boots from a disk.
- More than two bad disks, and progress while a partition lasts (scenarios cover a few such cases).
- Lies. The fuzzing shows that damaged messages neither crash a craft nor leave anything that cannot
  be decoded. But a member's well-formed lie is believed: it can spoil a stream, or invent a craft that
  roll calls then wait for.

## Three failures in 7,500 seeds, at 531ca84 and 7f7b461

**Seed 31346 was a fault of the craft.** An added craft sent its card to its neighbours once. That was lost,
and no other craft had its roster, so it pulled from all while nobody pulled from it. A retirement that only
it knew of never spread, and a roll call waited for ever. It now repeats its card every 2 s to each neighbour
whose own card shows a roster without it. `test_admission.py` scripts the loss, and fails without the rule.

**Seed 35953 was a fault of the simulator.** The healing ended a pause, but the steps that the pause had held
back stayed on the clock for its planned end, 6.6 s later. The craft answered datagrams with no timer running,
and missed the 5 s for a fresh save. A real process runs its overdue timers when it is resumed, and now the
simulated one does too. No limit or workload changed.

**Seed 32927 asked for more than is promised.** Of a new craft's three seeds, two had moved, and the third was a
copy of a craft since retired. No serving craft held the new one's address, nor it theirs. The retired copy held
both, but retired craft are ignored on purpose. The healing already restarts such a craft with new seeds, as
`--seed` would, but it asked for a craft with no card at all, and this one had made its own. Our first mend only
left that card out, which an independent review found to excuse too much. A craft is now restarted only if,
besides, neither side holds a working address of the other.

## Streams after many flights, on radios

`python -m wakemap.lab.dst --seed 5 --flights 1000 --off-s 60 --craft 20 --neighbours 10`, stopped for time before its
final check. Streams a craft were 2.10 after 400 flights, 2.25 after 600 and 2.40 after 800, by when 35 disks had been
lost and the power cut 18 times. The most at one craft rose from 3 to 6. The run does not show that this levels off.
