# Three hundred real craft on a channel that collides

## The problem

The radio's protocol was designed in a model, and real craft had run it only in fleets of up to 75. These are the first runs of 300.
All are `wakemap bench --craft 300 --range-km 5 --loss 0.1 --kbit 300 --operators 0 --no-maps`, on 32 cores that ran nothing else.
The fleet takes 5 to 15 cores and 17 GB. **Each row is one run of seed 113102,** unless it has ranges.

0.6.0's `bench` has no `--kbit`. Commit 43bfc1e stands in for it: it has the channel, and the craft of 50300d0. It has no moving worlds, so patrols have no figure for 0.6.0.

## The runs

*Load* is the busiest channel's kbit/s, and *fresh* the p99 from a sensor to the last craft.

| Commit | Fleet, and the seconds measured | Load | On the air | Fresh | Also |
|---|---|---|---|---|---|
| 43bfc1e | Standing, 3 to 24 hours old | | | | In seven runs the fleet never formed |
| 43bfc1e | `ragged`, a cold start, 50 to 100 | 252 | 16% | Never | No batch was saved |
| 1c6cad4 | `fields12`, a day old, seed 113101, 70 to 130 | 101 to 111 | 3.4 to 3.5% | Missed; the median is 14 to 22 s | 1% of the batches were never saved. In one run of three, a craft still lacked 32 batches at the end |
| fe46f26 | `ragged`, 6 hours old, 100 to 170 | 41 | 1.4% | 12.4 s | A power cut then held up the last batches. All were identical 42 s after it. The first 100 s peaked at 277 kbit/s |
| fe46f26 | `ragged`, a cold start, 30 to 100 | 97 | 3.3% | 15.6 s | In the first 50 s, the median was 19 s and 3% were too late to be timed |
| fe46f26 | `patrol`, 3 hours old, 100 to 200 | | | Never | **A jam.** No take-off became current, and 200 craft ended with 148 digests |
| 7c2f248 | The same, 50 to 110 | 235 | 16% | Never | The same |
| 7c2f248 | The same on 1 Mbit/s | 395 | 10% | 16 s | The first 50 s took 952 |
| 7c2f248 | `patrol`, new, 70 to 130 | 64 | 5.8% | 9.9 s | Take-offs were current within 17 s |
| 8dccb68 | `patrol`, 3 hours old, 60 to 130 | 68 | 5.0% | 10.4 s | Take-offs were current within 20 s, but had been off for two minutes at most |
| 8dccb68 | The same with `--duty 2.8` | 93 | 3.2% | Missed; the median is 56 s | Take-offs took up to 122 s, and the fleet still had five digests at the end |
| 8dccb68 | The same on 2 Mbit/s, with no duty, 50 to 110 | 94 | 1.0% | 3.5 s | Take-offs were current within 4 s |
| 24da838 | `ragged`, 3 hours old, 80 to 150 | 44 | 1.6% | 8.9 s | Every batch was saved. The first 80 s took 65 kbit/s and 17 s |
| 24da838 | The same, healing from disks that were ten minutes apart | | | | All were identical after 28.8 s |
| 24da838 | The same, through a power cut | | | | **Identical after 50.4 s.** We had expected the fix of the jam to shorten this |

## What only this size showed

**The jam of patrols had two causes, and the model's scenarios had neither.** An ask names only the round of its epoch, but the helper looked for the steps under the full epoch.
So a craft that had missed the one step that links two boots got a leap or a whole, and then had no steps for the next asker. That happened after every boot.
And the lab's ageing left heads without a landmark unless the age was a multiple of 64 s. A day is, and three hours are not, so here every such leap was a whole.
With the first mended, the model of that fleet fell from 386 to 124 kbit/s. The two fixes were not timed apart on real craft.

Our first guesses were wrong: that craft which are off from the start show no cards, and that gathering the fleet made it too dense.

**The cap on airtime did not prevent that jam.** Answers may borrow airtime, and when every craft owes wholes they fill the channel. The fix removed the demand, and not that weakness.

**A duty makes things far worse in the minutes after a boot,** because a craft then has no airtime in hand. The law counts by the hour, and no run was that long.

## What failed as a method

One run on a machine with a load of 250 gave a plausible 61 kbit/s, while its sensors were 120 s late. `nice` did not help. Read the line `harness` before any other.
A run with `--age 6 --apart 1500` and 220 s of patrols was cut off after ten minutes, with no figures. Seed 113103 leaves one standing craft without two neighbours, and `bench` refuses it.

## A new fleet of patrols, after the work on radios

```sh
wakemap bench --craft 300 --world patrol --range-km 5 --loss 0.1 --kbit 300 --operators 0 --no-maps --seconds 210 --warm-up 60 --seed 185777
```

That ran in turn with 0.8.0, three times each, and every count was exact. Only the third pair had a quiet host. The window is 150 s, which is shorter than the 240 s that the target asks for.

| | 90056d54 | 64b8d534 |
|---|---|---|
| The busiest channel after the first minute, kbit/s | 67.7, 66.6, 63.3 | 64.4, 62.5, 59.8 |
| In the first minute | 104, 107, 100 | 101, 97, 101 |
| On the air after the first minute; in it, % | 3.5, 2.7, 2.8; 5.0, 5.1, 4.8 | 3.1, 2.9, 2.5; 4.4, 4.6, 4.7 |
| The delay's p99 after the first minute; in it, s | 12.3, 10.3, 10.3; 25.8, 25.8, 25.6 | 10.0, 9.4, 9.3; 22.5, 20.6, 21.5 |
| Batches refused after the first minute; in it | 7, 0, 0; 21, 10, 19 | 1, 0, 0; 39, 20, 20 |
| Agreement after the stop, s | 3.4, 4.3, 3.1 | 7.2, 3.2, 3.2 |

**The ranges of the load overlap, so a new fleet has no proven gain.** It has had few settlings to lose. Of the last run's 60 kbit/s, detail was 15.7, headers 12.2, wholes 7.9, names 7.8, the saves' heads 4.6 and counts 3.0.

## Day-old patrols, once

The same command ran once at d2b87e58 on an idle machine, with `--age 24 --seconds 285 --warm-up 45 --seed 187001`. **0.8.0 did not run beside it.** Its 82 to 85 kbit/s were of a three-hour-old fleet, over a shorter window, and so do not give the gain.

| | The first 45 s | The next 240 s |
|---|---|---|
| The busiest channel; the median one, kbit/s | 95; 62 | 45.1; 29 |
| The busiest craft's time on the air | 4.7% | 2.05% |
| The delay's p99, s | 26 | 9.3 |
| Batches refused | 96 | 7, the last at 95 s |

Every count was exact, and the running craft agreed within 3.7 s of the stop. Headers took 11.0 kbit/s of the busiest channel, names 7.2, detail 6.3, the boot's piece 3.9, counts 3.3 and listings 3.2.
The model gives 58 for such a fleet. That gap is not traced, but this run's craft had all just booted, and its worst ten seconds had 121 kbit/s.

## Day-old patrols beside 0.8.0

```sh
wakemap bench --craft 300 --range-km 5 --loss 0.1 --kbit 300 --world patrol --age 24 --seconds 285 --warm-up 45 --operators 0 --no-maps --seed 188900
```

That ran in turn with 0.8.0, three times each, on 32 idle cores. Each commit had aged its own fleet beforehand; the two together took 12 minutes with their installs. All six runs passed the check of counts.

| From 45 to 285 s | 90056d54 | 33d21218 | Target |
|---|---|---|---|
| The busiest channel, kbit/s | 47.3, 47.4, 47.1 | 35.5, 35.7, 35.5 | 45, then 30 |
| Its worst ten seconds | 108, 107, 108 | 100, 92, 104 | |
| The median channel | 34.2, 34.4, 34.3 | 26.1, 26.1, 26.5 | |
| The busiest craft's time on the air, % | 2.19, 2.20, 2.06 | 1.77, 1.79, 1.81 | 2.8 |
| The delay's p99, s | 10.1, 10.3, 9.9 | 8.9, 9.1, 9.1 | 10 |
| A save's p99, s | 5.3, 5.3, 5.3 | 5.0, 5.0, 5.1 | |
| Batches refused | 7, 7, 7 | 0, 0, 0 | |
| A take-off is current, at worst, s | 17, 13, 16 | 18, 18, 12 | |
| Agreement after the stop, s | 8.9, 9.7, 7.8 | 3.3, 4.0, 4.6 | |
| The whole fleet's cores | 8.9, 9.1, 9.5 | 8.4, 8.0, 8.0 | |
| The largest craft, MB | 557, 394, 426 | 270, 265, 274 | 256 |

| The first 45 s | 90056d54 | 33d21218 |
|---|---|---|
| The busiest channel, kbit/s | 99, 89, 98 | 96, 87, 87 |
| The busiest craft's time on the air, % | 4.1, 4.6, 4.3 | 3.9, 4.1, 3.9 |
| The delay's p99, s | 26, 25, 26 | 28, 23, 25 |
| Batches refused | 10, 22, 20 | **47, 65, 66** |
| The run's last refusal, s | 68, 67, 70 | 11, 11, 11 |

**The load fell by a quarter.** Of its 35.5 kbit/s, headers took 8.5 to 8.8, names 6.3 to 7.2, detail 5.0 to 5.7, counts 2.6 to 3.2, listings 2.2 to 2.8, and the saves' pieces 1.4 to 3.4.
The first 45 s have no proven gain. Three times as many batches are refused in them, though the refusals end much sooner. That is not traced.

Two cautions apply. Seed 187001 gave 45.1 above, so worlds seem to differ about as much as the releases do, and the target of 45 is not shown for every world.
And 0.8.0 takes 47 here, far below its 82 to 85 in a three-hour-old fleet over a shorter window. Setting those beside 35.5 would overstate the gain.

At each run's end, 38 to 63 of about 56,900 batches were still `pending` in 0.8.0, and 30 to 52 now. They are probably those of craft that had landed. The check allows such a batch to count or not.

## Cases that were last measured before 0.9.0

Load, airtime and delay are as [the manual](../docs/benchmarks.md#radios) defines them. Real fleets were three hours old, and simulated ones a day.
These figures are of 0.8.0, or of 0.7.0 where they have a dagger (†), beside the targets of that time.

| Case | Figure | Target | Real craft | Simulated |
|---|---|---|---|---|
| Craft that stand still | Load, kbit/s | 60 | 47–49 | 51 |
| | Airtime | 2.8% | 1.6–1.9% | 1.8–2.0% |
| | Delay, s | 10 | **23–26**, if a power cut follows at once; 8.9† without | 8.7–9.0 |
| | Agreement after ten minutes apart, s | 30 | 29† | 24–29 |
| | Agreement after a power cut, s | 30 | 20–27 | 23–26 |
| | Agreement after a quarter return at once, s | 30 | not measured | **38** |
| Patrols with `--duty 2.8` | Delay, s | 10 | **10.3** | 9.7–**10.7** |
| | Caught up after taking off, s | 30 | **up to 122**†, with no airtime in hand | 7–21 |
| | Agreement after a power cut; after ten minutes apart, s | 30 | not measured | 24–28; **38** in an earlier run |
| A new fleet, in its first minutes (measured standing) | Load, kbit/s | No jam | 97† | 87 |
| | Airtime of the first hour | 2.8% | not measured; **3.3%**† at first | not measured; **3.1%** at first |
| | Delay, s | 25 | 15.6†, after the first 30 s | 20–23 |
| | The right patterns, s | 300 | not measured | not measured; all craft are on the map by 240 |
| 2,000 kbit/s, with `--radio-kbit` (real craft patrol, simulated ones stand) | Load, kbit/s | 85 | **94**† | **86–91** |
| | Airtime | | 1.0%† | 0.7% |
| | Delay, s | 3 | **3.5**† | 2.9–**3.2** |
| | A new fleet's agreement after a partition, s | 30 | not measured | 20–23 |
| Patrols on 1,000 kbit/s | Airtime; delay, s | | not measured | 4.7%; 3.9 |
| A new fleet on 1,000 kbit/s | Agreement after a partition, s | 30 | not measured | **33** |
| 36 boats on 64 kbit/s and 20 km (real craft move, simulated ones stand) | Delay, s | 30 | 11–18† | 18–28 |
| | Airtime | | not measured | 8% |
| | Agreement when new boats meet, s | 30 | **38–62**† | not measured |
| 1,000 along a strait, on 1,000 kbit/s (the seed that it was tuned on) | Load, kbit/s | 100 | not measured | 97 |
| | Delay, s | 15 | not measured | 14.0 |
| | Agreement after a partition, s | 30 | not measured | **42** |
