# The last seconds of agreement on radios

## The problem

On 300 kbit/s, 300 patrols missed the 30 s after a partition, and when a third of them returned at once.

Figures are from `benchmarks/air_model.py --kbit 300 --loss 0.1 --motion patrol --world mixed --age 3 --boot 10 --warm-up 25 --kbit-from 25 --up-s 1500`. Each is one run.
To compare rules, we warmed a fleet once and forked it at the moment of the fault. Like runs still differ by 2 s. These runs had recordings of 0.7.0's bodies, upgraded, and seeds 11 and 12 chose the rules.

## Three causes

**Late settlings.** After ten real minutes apart, the fleet had all but agreed at 29 s, and again at 41. Each time, a craft then settled a stream.
The rule that lets a small fleet settle after its last batch multiplied that stream's settling by the number of streams. A patrol that has just taken off has one of 40 bytes, and so took 300 craft for a small fleet.
Its ten seconds of quiet also began only with the last step of the catching up. A settling now counts as at least 200 bytes, so over 150 streams none goes by that rule.

**Words about leaps.** A stream that had leapt was taken to flow, so each craft said five times, with its full name, that its next step was overdue. It had already offered that version in three bytes.

**Courtesy to saves that had ended.** Tutors left turns to each other, and stopped for any neighbour's full channel, also once nobody was saving.

| `heal`, seed 11 | Seconds | Busiest channel, kB |
|---|---|---|
| Before | 36 | |
| No words about leaps | 38 | 811 |
| And longer turns for other tutors | 40 | 771 |
| Or borrowing up to a fuller channel | 35 | 913 |
| That, and full frames; or more sharing of tutors | 35; 34 | 855; 938 |
| That, and offers between beats | 33 | 903 |
| With those offers, and no turns or neighbours' loads once saves have ended | 32 | 913 |
| The same with wider windows of asks, and short turns | 33 | 1,048 |
| **The row before last, but tutors still stop at 60% of their own channel** | 33 | 754 |

We had expected politeness to help, since 44% of the long frames are lost. It only slowed the border.

| Case | Before | After |
|---|---|---|
| `part`, seed 12 | 50 | 34 |
| `back`, seed 11 | 33, and 42 with a late settling | 29 |

## A fresh seed

These have new recordings and seed 13, as `tests/chaos/test_limits.py` does. The model's craft no longer land or take off once the inputs have stopped.

| Case | Seconds |
|---|---|
| `cut --duty 0.028` | 24 |
| `heal` | **34** |
| `heal --duty 0.028` | **38** |
| `back` | **37** |

Craft that stand took 23 s after a power cut before these changes, and 26 on a draft of them (seed 11).

## The least that must cross

**The channel alone does not forbid 30 s.** In `heal`, 300 leaps of 265 bytes must cross, which is 80 kB. One sender delivers 33 kB/s, less a tenth that is lost.
Along a single chain of craft, a relay can hear a frame neither while it sends nor while the next one does, so each byte takes three turns: 8 s. With 8 s for the last to cross the fleet, a perfect schedule needs about 16 s.

Our craft have no common clock, and so no schedule. Their busiest channel carries 530 kB of leaps, nearly seven copies, of which a reader gets 55%.
That takes 25 s, and it grows with the bodies. The leaps of `fields12` are nearly twice as long, and those of craft that change sector longer still. Neither was run.

| Idea | Why it was not built |
|---|---|
| Publish no detail while much of the fleet is silent | One review is already most of a leap, so the map would have to stand still for the whole partition |

## A second attempt

A patrol has nine neighbours. Each sending of a leap was new to 1.7 of them, and 40 craft sent each leap. We forked `heal` on seed 11 again, with the longer cipher. Each row is one run of a draft.

| Rule | Seconds |
|---|---|
| Before | 36 |
| A tutor sends the XOR of leaps, if each asker has offered the others | 38 |
| The same, if it knew what every neighbour holds | 35 |
| Each tutor has its own order of leaps, so that a border's links bring different ones | 34 |
| That, and the rarest first; or more asks between beats; or fewer tutors | 35; 35; 35 |
| That, and neighbours keep silent for 0.35 s after an ask | 35 |
| That, and a fuller channel, with full frames or with slower tutors | 38; 38 |
| Leaps of half the size, by a trick of the model | **24** |

The XOR had been our best lead, but only one sending in twenty found a partner, or one in eight with perfect knowledge. No schedule matters much: a heal takes 12 s, and one more for each 11 bytes of a leap.

| Ten minutes of a patrol's body, mean of 16 | Bytes |
|---|---|
| Before. About 115 are cells, and 40 the table of hours | 239 |
| Half the budget of detail; a quarter of it | 229; 200 |
| Reviews of a third of the size | 237 |
| Rows of that table never go again | 215 |
| A cell goes again only when it is off by 2, 3 or **4** dead-bands | 177, 162, **154** |

So a rate does not bound a leap, which has each changed cell once. The dead-band now widens as a craft's budget falls below 6 B/s, up to four times at the 1.5 B/s of 300 craft on 300 kbit/s.

| Seed 13, s | Before | Wider band | And each tutor's own order |
|---|---|---|---|
| `heal` | 36 | 30 | 30 |
| `back` | 32 | 32 | 30 |

The order also took `back` from 33 s to 30 on seed 11. **Both now lie at the limit, with no margin.** A return is mostly settlings, which no band shortens. Nor does it shorten a young stream's leaps, which are mostly new cells: a new fleet took 52 s.
[Asking for settlings once nearby saves have ended](patches/settlings-await-only-nearby-saves.patch) moved most of `back` 5 s earlier, but the last few pairs then took until 31 s.

The price is the RMSE with the wider band over that without, from `benchmarks/budget.py KIND 160101 --craft 24`. Settled answers do not change. No older fleet was scored.

| World | 180 s | 300 s | 600 s | 900 s |
|---|---|---|---|---|
| `patrol` | 0.87 | 0.86 | 0.97 | 1.05 |
| `harbour` | 0.92 | 1.09 | 0.73 | 1.11 |
| `fields12` | 1.04 | 0.97 | 1.03 | 1.07, and one pattern too many |
| `mixed` | 1.02 | 1.02 | 1.13 | 1.11 |
