# A day-old fleet on 70 kbit/s

**Problem.** With steps of 0.6 B, the busiest channel still carried 100 kbit/s, and four fifths of that
was not steps. At 500 kbit/s with hidden senders, a day-old fleet saved 43% of its batches, and no map
was ever fresh.

Model figures are from `benchmarks/air_model.py`: 300 craft, 5 km, 2% loss, one run each.

## Roofline, and what each change gained

Kbit/s on a channel of 19 senders, a day old. Each change touches its own kind of bytes, so the rows
separate them; they were not switched off one at a time.

| Kind | Least | Why | Before | After | Change |
|---|---|---|---|---|---|
| Headers | 26 | Four frames a second of 43 B, for saves under 400 ms. IP and UDP are 17 of it | 43.2 | 31.4 | Acknowledgements wait for a beat: 118 frames a second became 89 |
| Steps and names | 12 | A backbone has five relays in range: 0.6 B, and 0.4 B to name each | 20.4 | 18.0 | None meant |
| Vectors | 3 | Half a bit a stream each second | 14.0 | 6.4 | Guessed from the pace, once in each whole second |
| Batches | 2 | The fine step | 8.4 | 3.2 | Named by a checksum, if it follows the last |
| Acknowledgements | 2 | | 7.1 | 3.0 | Seven bytes |
| Pairwise tags | 5 | Five a batch | 6.4 | 6.2 | |
| **All** | **50** | | **100** | **69** | Freshness p99 1.47 to 1.35 s; save p99 53 to 293 ms |

So 50 needs a perfect backbone too, or frames without IP.

| Tried | Kbit/s | p99, s | |
|---|---|---|---|
| A beat of 0.25 s | 68 | 1.78 | |
| The same, relaying more where senders are few | 69 | 1.35 | Kept: the busiest channel does not pay for it |
| A beat of 0.2 s, without that | 72 | 1.55 | Kept only for lossy channels |
| Vectors every 2 s, and a threshold of 0.33 | 63 | 1.81 | Real craft add 0.3 s, which would miss 2 s |

A sensor with a backlog is answered at once, or a file would feed at five batches a second.

**Short names were not built.** A 3-byte print for each name takes a snapshot from 7 kB to 3.3, but needs
a second round for names that the reader lacks. Snapshots are 41 of 117 kbit/s when craft move, and a
quarter of a power cut's bytes. It is the next thing to do.

**Flooding** now has the same frames, so only relaying differs. In the model it takes 357 kbit/s against
136 in a new fleet, and 108 against 69 in one a day old. We are not three times lighter at either age.

## Loss

At 15% loss and 120 craft, each on top of the last:

| | Kbit/s | p99, s |
|---|---|---|
| Repairs asked again after 0.6 s | 79 | 3.55 |
| After 0.3 s | 78 | 2.21 |
| More relaying where senders are few | 77 | 2.15 |
| And as loss rises | 79 | 1.77 |

A keeper that missed an opening was sent the whole, in four pieces, with each batch until one arrived
entire: 100 kbit/s and more. It now gets the fine body as it differs from the coarse one that it has.

## Slow radios: no slots, and a miss

This is release 0.4.0. Slots were [built later, and lost](turns.md).

**Wrong guess: exact beats.** With no jitter, a few pairs of hidden senders always collide and the rest
never do. We took a dead link for cheaper than random loss. But links that were dead one way lost keepers
and mirrors, whose repair killed more links: 220 kbit/s, and never fresh. With a jitter of a quarter of the
beat it was 102 kbit/s, and 71 with no frames between beats (120 craft).

At 300 craft on 500 kbit/s, a sixth of all frames collide. In steady service that takes 106 to 108 kbit/s,
and every batch is saved. Freshness p99 was 2.4 s on one seed and 3.8 s on another, against a target of 2.5.
The slow batches there are those whose saves took 3 to 5 s. These runs boot on a fast channel. When all
300 boot on the slow one, they answer within 40 s, but 38% of the mirrors are still missing after a minute.

**A heal misses 30 s.** About 95% of what is lacking has arrived after 22 s, and all after 51 to 55.

| Step | The heal |
|---|---|
| The limit reacts over several seconds, and counts only frames that it hears | 740 kbit/s offered; stuck for good |
| Lost frames count; the limit follows the loss; a snapshot goes piece by piece | Not within 45 s |
| Only the first gap in a mirror is asked for | Worse: steady freshness rose to 9.5 s |
| All gaps by a mask; one snapshot at a time | 52 s |
| The same with snapshots asked for every 4 s, one in 30 s | 43 s. Not kept: a craft that moves needs them sooner |
| Pieces of 370 B | 53 s, and over 75 with other settings |
| Vectors every 2 s, none repeated unasked | 54 s |

Of 1.5 MB, leaps are a fifth. Snapshots and vector changes are over half, since each must reach all of 14
neighbours through 30% loss, and goes four times. The last craft are those between two such senders.
Slots reached 17 s in a prototype with an oracle, and need arrival times and a common cycle. They were not
built; short names would help too.

| A ten-minute partition heals | 500 kbit/s | 1 Mbit/s | 2 Mbit/s | No collisions |
|---|---|---|---|---|
| 100 craft, a day old | 19 s | | | |
| 300 craft, a day old | 51, 55 s | 23 s | | 12, 14 s |
| 300 craft, new | | 53 s | 34 s | 22, 26 s |

## A cold start

Craft that were not caught up asked four times for steps that nobody had. They now insist at once. With
the higher limit while craft boot, the last refusal came at 13 s and not 31, and freshness p99 from 30 to 40 s
was 1.6 s and not 12.9. Real craft showed 1,096 kbit/s in their worst ten seconds, since nobody overhears
the handshakes of others. So the limit is now lower in a craft's first 6 s.

At 8 km, before these changes, the model had 750 kbit/s, a refusal at 43 s, and 9.3 s of freshness.

## Real craft

300 craft, 20 operators, 32 cores: `wakemap bench --craft 300 --range-km 5 --loss 0.02` and the options shown.
Single runs. The day-old ones add `--age 24 --seconds 60 --warm-up 30 --seed 7111`, at b3c12ad.

| Options | Kbit/s | Freshness p99, s | Save p99, ms | Identical after |
|---|---|---|---|---|
| A day old, `--ending power-cut` | 70.7 | 1.63 | 315 | 14.4 s, with 847 kbit/s in the worst ten |
| The same, `--speed 10` | 118 | 1.82 | 308 | 1.8 s |
| The same, `--off 0.25 --ending return` | 113 | 12.3 | 450 | 19.9 s from the last save |
| New, `--cold-start --seconds 80 --warm-up 30 --seed 9702`, with the lower first limit | 929 in the worst ten | 5.2 from 30 s | 298 | 1.9 s |
| New, `--seconds 80 --warm-up 55 --seed 7121 --partition 600 --ending heal`, at b7fd79c | 146 | 1.93 | 381 | 24.4 s, with 498 kbit/s in the worst ten |
| New, `--cold-start --seconds 80 --warm-up 30 --seed 7102`, before the lower first limit | 1,096 in the worst ten | 5.9 from 30 s | 335 | 2.1 s |

With a quarter off, one of the hundred timed craft had a single neighbour left, and could not save until the
others returned. Its batches are 1% of the sample. They were off for 50 s, not 20 minutes; the model took 17 s
for those, and 25 s in a new fleet. A first run at 15% loss ended before its traffic: the harness gave all 300
claims 30 s, sixteen at a time. It was not repeated. The model gave 98 kbit/s and 2.5 s there, and later 157
and 2.1 s while the boot's snapshots still went. At 8 km it gave 124 and 1.3 s, and later 188 and 1.7 s likewise.
New, with sensors that send every 8 s, it gave 122 and 132 kbit/s, against 136 and 147 at full rate.

Thirty craft that held the New York week agreed 3.2 s after a ten-minute partition, in which ten minutes of it
were fed. An empty disk then filled in 8 s. All 39 `chaos` scenarios kept every promise on radios (30 craft, seed 23,
`--restarts 30`), just before 28b6f73.

## Real craft in 0.5.0

300 craft and 20 operators on 24 cores of a machine whose other eight were busy:
`wakemap bench --craft 300 --range-km 5 --loss 0.02 --no-maps` and the options shown. Single runs, so no maps were compared
or scored. Each craft also logged its frames by kind. The aged runs share the world of seed 1, whose bodies were made once;
their seed sets the places and who goes off.

| Options | Kbit/s | Freshness p99, s | Save p99, ms | Identical after; worst ten seconds |
|---|---|---|---|---|
| `--age 24 --apart 600 --ending heal --seconds 12 --warm-up 6 --seed 8103` | | | | 11.3 s; 417 kbit/s |
| The same with `--age 0.04 --seed 8104` | | | | 20.7 s; 486 |
| `--age 0.04 --off 0.25 --apart 1200 --ending return --seconds 14 --warm-up 6 --seed 8106` | | | | 22.3 s; 1,019 |
| `--age 24 --loss 0.15 --ending landing --seconds 55 --warm-up 35 --seed 8107` | 97.3 | 2.72 | 1,046 | 9.0 s; 121 |
| `--ending power-cut --seconds 80 --warm-up 55 --seed 8102` | 161 | 2.07 | 488 | 6.9 s; 805 |
| `--cold-start --seconds 50 --warm-up 30 --seed 8101` | 1,112 in the worst ten | 7.2 from 30 s | 564 | 1.2 s |

The last two ran before a booting craft [presumed that batches flow](agreement-on-radios.md#a-power-cut-with-a-quarter-off),
and filled their cores: a point query took 9 s. Not run: a day-old fleet's steady load at 2% loss, its power cut and
its return; moving craft; 8 km; sensors that send every 8 s; a new fleet's landing; the New York heal; `chaos` on radios.

**A new fleet misses 140.** Steps are two thirds of its load, headers a fifth, and batches a tenth. No design was tried.
0.4.0 gave 146 in another world; we did not run the two side by side. Fewer relays would cost freshness, which is at its limit.

**A cold start misses.** Until its handshakes end, a craft counts only the neighbours that it can read, a third of them at 6 s. So it
takes too large a share. And a backlog feeds itself: a young stream's whole is smaller than a few of its steps, a craft that took one
has no steps for the next, and wholes took 170 to 310 kbit/s from 12 s to 36 s. We tried sending steps of up to three
times the whole while batches flow, together with the lower limit at a boot. That run had 1,083 kbit/s, and refusals until 43 s. But it was
so short of processor time that half of its saves took 4 s, so it shows little. The first rule was not kept.

**A quarter off.** A craft that is left with one neighbour cannot save, and its batches wait for a return. `bench` now
gives freshness without such craft too. In the third row it was 2.07 s without them and 2.28 s with them, whose longest wait was 27 s.
