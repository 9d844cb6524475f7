# Patrols, and a duty that counts by the hour

Two of these changes are not in the code, since they mend no bug: the sooner frames of a craft with few neighbours, and the kinder ageing in the lab. They are [a patch](patches/patrols-and-power-cuts.patch).

## The problem

300 real patrols on 300 kbit/s had a *load* of 68 kbit/s on the busiest channel, a craft 5.0% of the time *on the air*, and answers *fresh* in 10.4 s. The targets are 60, 2.8% and 10.
Their craft had been off for two minutes, and not for 25. With `--duty 2.8` they trailed by a minute, and did not agree.

*The model* here is `benchmarks/air_model.py steady --kbit 300 --loss 0.1 --motion patrol --world mixed --age 3 --boot 10 --warm-up 25 --kbit-from 25 --up-s 1500 --seconds 100 --stay 14`.
Each figure is one run. Seeds 1 to 3 chose the rules, so none of them is fresh.

## The account is on disk

A boot began with no airtime in hand, so for minutes no craft could answer a backlog. Now the disk shows a little less than is in hand, and what it shows is not spent until a lower figure is durable.
Time off earns nothing, since that would need a clock. It need not: the mean craft sends for 1.2% of its time, and earns 2.5%.

With the account, the outside script `duty_cycle.py`, told of its duty, saved 299 of 300 batches, for 261 to 272. **Two later runs, on busy cores, saved 45 and 46, and did not agree. That is worse than before.**
Its radio allows bursts of only 3 kB. We infer that a craft which spends its savings overruns that radio's queue; it was not traced.

## The settling of 2.4 kB was a bug

We meant to code settlings better. A true day of sorties, settled at each landing, showed that they should be far smaller, and that better priors would gain only 7 to 17%.

| Bytes of a settling | Third sortie | Sixth | Tenth | Nineteenth |
|---|---|---|---|---|
| `fields12` | 1,970 | 1,630 | 1,230 | 980 |
| `patrol` | 350 | | | |

But a craft that returned saved before it had heard that its keepers had settled its head. So it went on from the coarse body, and undid the settling at every craft.
That took a leap, and each craft that leapt then asked for a full listing: 389 times in 40 s. The next settling had to say everything again.
Now neighbours tell a newcomer of the settling in their first frame, and it makes the same bytes from its own disk.
With the patch, the lab's ageing leaves one sortie unsettled, and not all. **That is a kinder input, and true only with this fix.** All rows below have it.

## What each change gained, in the model

| Each on top of the last; seeds 2 and 3 | Load | On the air | Fresh, s | The mean channel |
|---|---|---|---|---|
| Before (seed 3 with a duty) | 66, 57 | 6.1, 5.1% | 10.4, 9.5 | 34, 33 |
| Old news is asked of whoever has lately sent least | 61, 54 | 2.7, 2.8% | 10.1, 10.1 | 32, 33 |
| A return keeps its settling | 57, 49 | 2.9, 2.7% | 10.6, 9.5 | 30, 29 |
| A craft with under 11 neighbours sends sooner; tutors also change a little sooner | 61, 54 | 2.6, 3.0% | 8.9, 8.9 | 33, 32 |

Seed 1 has a craft at the edge of contact, whose saves take up to 40 s. Its p99 was from 10.5 s to over 99, and no variant met the 10 s.
Without the last row, a fresh seed with a duty gave 57, 2.8% and 10.5 s, and day-old bodies of `fields12` gave **73, 3.7% and 10.3 s**.

## Real craft

`wakemap bench --craft 300 --world patrol --age 3 --apart 1500 --duty 2.8 --kbit 300 --range-km 5 --loss 0.1 --seconds 125 --warm-up 45 --operators 0 --no-maps --seed 100001`, in turn on 32 idle cores.
The first run of each commit spent minutes on ageing, and was cut off at 400 s with no figures. The new code lacked the sooner frames, and had the quieter cards of the work on power cuts.

| | Load | On the air | Fresh | Slowest of eight returns | All agree |
|---|---|---|---|---|---|
| c4f12413, twice | The fleet never formed | | | | |
| New | **61.8** | **3.3%** | **10.6 s** | 18 s | 8.5 s |
| New | **60.3** | **4.0%** | **10.4 s** | 23 s | 6.2 s |

Those are means of 80 s, in which a craft may lawfully spend what it has saved up. No run lasted an hour, so none shows that the accounts last.
The runs ended with 17 and 21 calls pending, presumably of craft that landed.

## Tried and dropped

| Idea | Result |
|---|---|
| Three batches a save, for four | 63 and 9.8 s on seed 2. Sooner frames gain more for the same load |
| A shorter beat everywhere | The median is 1.4 s less, and the mean channel 5 kbit/s more |
| A tutor takes 35% of the channel, for 55 | Little change |
| No borrowing once the channel has been 35% full for about 40 s. 53 of 160 craft returned at once, and all needed wholes | The worst 10 s fell from 294 to 246 kbit/s, but the last return took 94 s for 73, and freshness was no better: 58 s for 54. Every batch was saved either way |

**So answers can still fill a channel when all owe wholes,** and others' answers then trail by a minute.

## Open

- On 2 Mbit/s the model's patrols had 92 kbit/s and 3.1 s over 40 s, and with the sooner frames **97** and 2.8 s, for 85 and 3. Craft that stand had 81 and 3.0 s without those.
  With them, and a beat up to 1.3 times as long in a crowd, they had 85 and 2.8 s. The longer beat is not in the code.
- A return's 200 leaps of 420 bytes are a third of a dock's load. Of the mean channel's 33 kbit/s, headers, steps and their names are 6 to 7 each, so the limit of 20 needs rarer saves.
