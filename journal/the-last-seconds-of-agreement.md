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
