# Agreeing within 30 s on radios

**Problem.** Real craft needed 39 to 66 s to agree after a heal, and a day-old fleet in a model 95 s.
Three things crossed the busiest channel five or six times each: wholes, settlings, and votes.

Figures are from `benchmarks/air_model.py` at 300 craft, 5 km and 2% loss, one run each, unless they
say otherwise. [The load](radio-load.md) has the runs of real craft.

## Settling waits

A plain stop took 23 to 31 s, all of it settling. Counts do not need it, so it now runs on a clock
that ticks only while batches flow. Each holder draws a turn from the stream's key, spread so that the
fleet settles 400 B a second: 16 kbit/s on the busiest channel.

| Option | Why not |
|---|---|
| Turns by the wall clock, held while nothing flows | After a rest all are overdue, so one batch would release a megabyte |
| A window of 12 s after each batch | The end of a catch-up looks like a batch, so the window could open 20 s after a heal |
| Settling as much as fits after the last batch | In a large fleet it settles a tenth, and delays agreement from 2 s to 15 |

A small fleet still settles 10 s after its last batch, unless it has just caught up on something. An
order is a note on a card. Only a *change* of a known card counts, or a craft that died with the note
up would settle the fleet after every power cut. At 300 real craft, a new fleet settled in 14 s.

## A difference from a landmark

Ten minutes change 148 B of a day-old whole of 2,374. But the helper needs the asker's version.

| Option | Why not, or why |
|---|---|
| Hold 20 minutes of steps, and replay them | 360,000 steps, and 10 ms for each stream. A craft that has leapt has none |
| The exact version of each asker | Craft that went off at different times share none, so no broadcast serves two. A keeper that settled the stream meanwhile has a version that the other side never saw |
| The cells that changed | Four times the bytes, and replication would have to know about cells |
| **Every 64th version, as a chain of differences backwards** | Chosen. All hold the same ones, and an hour costs 2.5 kB a stream |

The rest of a summary is deflated against the landmark's, so a leap knows no field. It ends in a
checksum. An asker that lacks the base asks from an earlier one, and in the end for the whole.

| The inputs stop as | Before | With both | Of its kB on the busiest channel, leaps |
|---|---|---|---|
| A partition heals, a day old | 95 s | 14 s | 192 of 629 |
| The same, new | 68 s | 21 to 28 s | 800 of 1,070 |
| A quarter returns, a day old | | 17 s | 370 of 830 |

A new fleet's leap is as large as its whole, so its heal is bound by the limit: 450 kbit/s, for a worst
ten seconds of about 500. Thresholds of 0.2 and 0.4 for relaying gave 21 and 23 s, against 21.

**Wrong guess.** We let leaps be relayed to craft that were only a little behind, since they are small.
At 15% loss the fleet then never caught up: a craft that leaps has no steps to pass on, so its neighbours
need leaps too. Falling back to the whole after twelve asks fed the same loop. Both are gone.

That went too far. A tail that is published late has no steps anywhere, so it crawled from ask to ask, at
2 to 3 s a hop. A small leap is now relayed once no batches flow. After a quarter landed, agreement went from
24 s to 8; among 300 real craft with a quarter off and 10% loss, a heal from 39 s to 14.

## After a power cut

From checkpoints up to 45 s old, a new fleet took 33 s: every stream crossed again, stale copies first.
Heard steps now ride on the ledger's commits, every 2 s, and it takes 17 s. Most of that is names: 350 of
835 kB. Direct links skip this, since a catch-up costs them little.

On any link, a keeper's record has a leap back to the last published batch. With one keeper up, a power
cut hid 3 to 7 s of a stream, and now hides 0 or 1 s in six trials. So checkpoints could become rarer.

When a quarter of a new fleet returns, 1.6 MB must cross, and that took 30 to 33 s. For 25 s after a
neighbour's boot the limit is now 1.4 times as high, and it takes 25 s. A heal has no boots.

## A power cut with a quarter off

**Problem.** [The independent check](independent-check.md) found 34 and 38 s among 300 real craft, with 10% loss.
`air_model.py shift --loss 0.1 --off-s 100 --boot 15 --warm-up 10` is its modelled form. One run each, each row on top of the last:

| | Model without handshakes: a day old, new | With handshakes | Real craft: a day old, new |
|---|---|---|---|
| 0.4.0 | 34, 34 s | 37, 42 s | 38, 34 s |
| Names by columns | 34 s | | |
| Three times the limit, once batches stop | 27, 25 s | | |
| Leaps on disk; no answer to an ask that was served; newcomers choose alike | | 20 s | |
| A tail is named before it goes whole | | | 13 s |
| A booting craft presumes that batches flow | | | Not run, 15 s |

Names by columns took the vectors' changes from 335 to 210 kB, and snapshots from 164 to 113, but no time off. The
fourth row's three changes were not measured apart. Nor was the fifth, on real craft. Its run (seed 111) is only the part of the check's
tour from the first landing to the power cut, without partitions or bad disks. The last (seed 102) is the whole tour, whose heal
took 12 s, against 30.

**Tails.** We took the long runs of steps after a power cut for settlings. Counted by their content, they were cards.
Heard steps reach the disk up to 2 s late, so nearly every keeper boots with a batch that it takes for unpublished. If
its origin and fellows are off, out of range, or only await their handshakes, it put the whole summary on its card, and
the fleet flooded 3 kB. But the fellows hold that batch too. A tail now goes as its version alone, and the
data follow on a `NeedWhole`, or on a card after 5 s without an answer.

In the model, such cards took 180 kbit/s of the busiest channel among 120 craft; among 300, long steps of any kind took
530. Among 300 real craft they now take nothing in the first 12 s after the cut, and 36 at the worst after that.

| Option | Why not |
|---|---|
| Wait for the fellows' resignations, which say what they held | They come after 15 s. One that lacks the tail could then never take it |
| Ask by a `Dismissal` | The same, at once |
| Send it as a leap from the published version | The fine body is still 800 B |

**The limit at a boot.** No saves looked like stopped inputs, so a booting fleet took 1,313 kbit/s while its sensors waited. For
its first 20 s, or until it sees a save, a craft now presumes that batches flow.

**What is left,** in kB that each of 225 real craft sent in the 40 s after the cut: snapshots 31, steps 28, wholes of young streams 22,
names 14, cards 14, headers 12. A craft sends its snapshot about five times, since its links come one by one. Not built:
a card's new epoch as a step, and opening the frames that came before a handshake, which would give up a guard against replay.
