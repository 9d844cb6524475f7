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
| Neighbours keep silent after an ask, as after "clear to send" | Real craft read their radios every 0.13 s, and a frame takes 0.036 |
| Send the sum of two leaps that go opposite ways | It would turn six sendings at the border into four. It is the best lead |
