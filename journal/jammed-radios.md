# Jammed radios

**Problem.** On a modelled channel of 500 kbit/s with hidden senders, 300 craft did not heal in 75 s, and an empty disk among 100 was not filled in 180. [Time slots](turns.md) had failed.

Figures are from `benchmarks/air_model.py`, a day old, one run each. Like runs of the heal differ by about 4 s, and those of the empty disk by 30.

## The arithmetic

Without collisions, the busiest channel carries 520 kB in a heal: 8 s at 500 kbit/s, if all took perfect turns. They do not. A frame of 1,200 B lasts 20 ms, and ten hidden senders beat five times a second each,
so it arrives less than half of the time. Vectors and snapshots must reach some fifteen neighbours, and at 30% loss that takes nearly four sendings. The channel carried 2,281 kB in 75 s, of which 625 were snapshots and 399 changes of vectors.
So the cure is to send less of what *all* must get, and fewer small frames.

## The empty disk was not the problem

In a fleet that had booted on a fast channel, an empty disk was filled in 17 s. The slow runs had booted on the colliding one, 30 s before, and had never calmed down.
Most of their bytes were long letters to third keepers that had fallen behind. The batch was saved without them, the letter's pieces never added up, and the next batch brought another.

## The rule

A channel is *jammed* for 10 s after it has lost a fifth of its frames at over 160 kbit/s. Then:

| What | Why |
|---|---|
| Three beats a second, not five, and a vector's change every 4 s | Long frames get through. A beacon still goes every 2 s, or neighbours would be given up |
| Four mirrors are kept current, and those that none of them hears. Others are mended after 16 s | A few show all that a craft lacks |
| A snapshot that is not needed waits until the backlog is over, 40 s at most | |
| Once batches have stopped, loss hardly lowers the limit | At 30% loss, more frames still bring more through |
| A long letter goes only if it is still wanted after 2 s | That is, if a save needs it |
| Wholes are asked of helpers that hear each other, ten at a time, and thrice of the same one | They had collided with each other, and come twice |
| The last twelve lacks are asked for every 0.6 s | Three asks in four fail |

A craft also knocks once a second, not four times. Lost knocks had been much of a boot's handshakes.

## What each gained

Pairs of a craft and a stream that were still behind 24 s after the heal, of 46,000:

| | Pairs | Heal, s |
|---|---|---|
| Before | 6,588 | Over 75 |
| A beat of 0.5 s | 2,363 | |
| A beat of 0.33 s, and pieces of 400 B | 2,811 | |
| With that: no spare snapshots | 2,232 | |
| With both: only four mirrors mended; a vector every 4 s; more asks; the limit kept up | 815; 991; 2,465; 137 | |
| All but more asks together, with no bound on any wait | 4 to 117 | 29 to 36 |
| Waits bounded: one spare snapshot every 25 s | 164, 247 | 36, 47 |
| Instead, one for each group of neighbours that came together | 206, 664 | 40, over 45 |
| Instead, none during a backlog; and the last lacks sooner | 38 to 121 | 29 to 33 |
| With three mirrors | 9 to 186 | 27 to over 40 |

The unbounded version was wrong: every craft at a border hears the far side, so each could count on the others to mirror it, and none would.

| The empty disk, 30 s after a boot on that channel | Seconds |
|---|---|
| Before | Over 180 |
| The jam's rules, with long letters waiting 1 s; 2 s; 1 s and half the pace of handshakes | 77; 36; 30 |
| Three seeds: any helper and any number of wholes; helpers in range of each other and 24; and 10 | 35, 95, 84; 61, 28, 66; 48, 28, 63 |
| Frames of at most 620 B | Over 80, 57, 76 |

In the 40 s that follow such a boot, half of the batches had not reached all craft by the end. Now the median takes 3 s.

## The three leads of the time slots

Short names would halve the snapshots, which are now under a tenth of a heal. Letters that can wait are the rule above, without the keeper's part. Slots were not tried again.

## A wrong guess

A new fleet of 300 at 15% loss sends mostly wholes for half a minute. We gave each its last steps, as on direct links. In the fourth ten seconds the median batch then took 9.6 s, against 7.3 without, so that was taken out.

## Where it stands

| | Before | Now |
|---|---|---|
| The heal at 500 kbit/s, two seeds | Over 75 s | 28 and 32 s |
| The empty disk, just after a boot | Over 180 s | 33 s |
| At 1 Mbit/s | 21 s | 15 s |
| A power cut, without collisions | 16 s | 11 s, before the last changes |

So the 30 s are kept at 500 kbit/s only about half of the time. The last dozen pairs take a third of it, at a few craft that hear many hidden senders.
`tests/chaos/test_limits.py` demands that both cases end, and is expected to fail where they take over 30 s. In a jam a craft saves more slowly, since its keepers beat less often.
