# Time slots on slow radios: built, and taken out

**Problem.** On a modelled channel of 500 kbit/s with hidden senders, 300 day-old craft do not heal in
30 s. A third of all frames collide, so each snapshot and each change of a vector goes three or four
times: 1,070 of 2,186 kB, against 213 of 523 kB without collisions. A prototype whose slots came from
an oracle had healed in 17 s.

**Outcome: the 30 s were still missed there,** until [another way](jammed-radios.md) came close. The slots work, but the protocol does not fit in them. They
are in the commit "Take turns on a slow channel", and the next commit removes them.

Figures are from `benchmarks/air_model.py`, a day old, 5 km and 2% loss, one run each. Most of these
fleets boot on a fast channel (`--kbit-from`).

## Is the model honest?

Its collisions were right, but it was kind in three ways, all now mended. Handshakes took no air time,
and in a heal's first four seconds they are 200 kbit/s. All craft had one exact clock, which now differs
and drifts by 50 ppm. Frames left on the instant, and now 1 ms late on average.

It is still kind in that a frame disturbs nobody beyond its range, and nothing fades. It is harsh in
that the stronger of two frames never wins, and the radio does not repeat a lost unicast.

| Without slots | Heal |
|---|---|
| 300 craft, 500 kbit/s, before those three changes | Over 75 s, with 7 of 80,000 pairs left. Release 0.4.0 took 51 to 55 s from a longer warm-up, with free handshakes |
| 300 craft, 1 Mbit/s | 22 s |
| 300 craft, no collisions, before them | 10 s |
| 100 craft, 500 kbit/s | 22 s |

## The design

| Question | Chosen | Why not otherwise |
|---|---|---|
| Whose clock? | None. Each craft lists its neighbours' turns once a second, and moves its own to the middle of its gap, or now and then to a wider one | Numbered slots need one phase, which two sides must agree on anew at each heal |
| How long is a turn? | The gap: 8 ms at least, and 10 in the median, of 250 | Moving only to the middle left gaps of 3.5 ms |
| When are turns taken? | While the channel is slow and has lost frames. Two frames cannot end closer together than the second takes, so the kernel's timestamps give the rate: 471 to 490 of 500 kbit/s | Loss alone cannot tell collisions from fading |
| Long parts? | Cut in units of 56 B, the shortest part first | |

Turns alone, all full, among 140 craft:

| Change | Frames lost, of which 2% are the radio's |
|---|---|
| A list is timed by its arrival; a guard of 2 ms | 29%. A sender that defers seems to have moved, and its neighbours move too |
| By the least delayed of the last six lists | 4 to 5%, and 24% at a border in the 5 s after a heal |
| A guard of 1.5 ms; of 1 ms | 5 to 9%; 14% |

**Real craft keep them.** `benchmarks/real_turns.py`, in that commit, carries the packets of 30 real craft
through the same channel in real time. Loss fell from 34% at the boot to 2.1% after 80 s, when 99% of
frames left within 3 ms of their turn. Freshness p99 was 1.9 s. The run's queries and final check failed
with an internal error, which we did not trace.

## Why they lost

A turn of 9 ms holds 580 B. The guard, the headers and the heads of pieces leave about 350, so a craft
can send 1.4 kB/s. Without turns it sends a whole summary in a tenth of a second.

| 300 craft, from one warmed fleet | Heal, s |
|---|---|
| Nothing out of turn, a guard of 1.5 ms | 36 |
| Long letters out of turn: a guard of 2 ms; of 1 ms | 44; 35 |
| With 2 ms: fewer asks; snapshots asked for as often as usual; less relaying | 52; 50; 44 |
| Backlogs out of turn too, while loss is under 6, 10 or 15% | 58, 48, 54 |
| Long letters out of turn only under 6% loss, with six tunings of asks and relaying | 39 to 53 |

The spread between like runs is as large as most of these effects. At 140 craft, turns took 19 to 23 s,
against 24 without them on the kinder channel. In every run at 300, next to nothing crosses for eight seconds:
handshakes collide with turns, and a snapshot takes five seconds even if none is lost.

**Steady service got worse.** Saving assumes that a letter goes at once. A whole takes three seconds in
turns, its term is given up, and the next term sends it again.

| Long letters go | Result |
|---|---|
| In turns, queued | Queues of 25 kB that grow for ever |
| In turns, one at a time | 98% of batches saved, at 140 craft |
| At once | All saved at 140 craft. When 300 open their terms together, 36% loss that did not end |
| At once while loss is low | 97% saved at 300 craft, and some craft never fresh |
| The same, with a keeper's plea for the whole out of turn too. In a fixed order, the last keeper's always comes after the save | 99% saved at 140 craft, p99 5.9 s. Not run at 300 |

Without turns, release 0.4.0 saved every batch there, with a p99 of 2.4 to 3.8 s. Also, at 15% loss on a
fast channel, a few craft at the edge heard too little to tell, and took turns for nothing.

**Wrong guesses.** That collisions were the only obstacle: the prototype also had short names and free
handshakes. And that a backlog could borrow idle turns while loss is low, which was always slower.

## What to try next

1. Short names, which halve a snapshot with or without slots. At twice the rate the heal takes 22 s.
2. A keeper that can catch up from a fine body that comes late. Letters could then wait for turns.
3. Then turns again, with handshakes inside them.

## An empty disk

`air_model.py empty` wipes one craft while traffic goes on, and waits until it answers.

| Craft | 500 kbit/s | 2 Mbit/s |
|---|---|---|
| 30 | 46 s | |
| 100 | 137 s | 12 s |
| 300 | | Stopped unfinished after 48 s |

Among 100 it needs about 250 kB of wholes. Its channel carried 412 kB of them on the faster radio, and
2,239 kB on the slower. We did not trace why. Perhaps it is that a whole is three frames, which must all come
from one helper, and that each new try asks another.
