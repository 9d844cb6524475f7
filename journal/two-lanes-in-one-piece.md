# Two lanes in one piece

**Problem.** After [the work on open water](open-water.md), 77 of the 87 simulated worlds had exactly the right patterns, and the aim was 80. A join that knew each piece's true lane
would have scored about 80, so the origin had to improve too. [The result](#result) is at the end.

## The causes

The trials reuse the recorded atoms of 480 worlds: 30 seeds of the 16 kinds whose faults are of shape. Atoms are seated again, the pieces are joined, and fresh vessels go to their likeliest piece.
A trial of the origin takes two CPU-minutes, and one of the join three seconds. These kinds are harder than the average of the 87, and a difference of five is noise.

| Pieces | Exact of 480 | With each piece given its main lane |
|---|---|---|
| As recorded, from one scan in five | 381 | 436 |
| Swept four more times | 394 | 440 |
| Cut by the vessels' true lanes | 413 | 478 |
| One for each lane and sector | 422 | 478 |

Three kinds were looked at apart.

- **`clutter`** listed scraps in 5 worlds of 16. We had blamed false returns. The scraps were one or two real vessels whose sensor gave them a new id every half minute, so that each counted six times.
  The tracker had a rule for that, but it held a new id against one newcomer a second in every m^2 and (m/s)^2, which no noisy track can beat. It now has a realistic rate, and the atom goes on under the new id.
  Four of the five worlds became exact, and none has a scrap.
- **`gradual`** missed its new lane in 10 worlds of 30. In eight of them at most four vessels had sailed it, and in one none had. That costs about one of the 87, whatever the model does.
- **`harbour`** was exact in 9 worlds of 24. None of the 15 listed a pattern of false returns, which had been our guess. It has up to 17 patterns on 15 vessels a sector, and its lanes are joined or swapped, or its thin field is in parts.

## The origin

A split is scored by its one best seating. Two lanes that overlap can be seated in many ways that are nearly as good, and the posterior of "two pieces" is their sum. So the origin preferred one piece, while it cut a pure lane
in only one sector of ten. A larger alpha is the wrong cure, because it mostly opens tables of one vessel.

On 300 sectors that had a mixed piece, and 200 that had none:

| Change | Vessel time in another lane's piece | Spare pieces in a pure sector |
|---|---|---|
| Before | 9.9% | 0.10 |
| Tighter priors on the spread of course, and on bends across | 9.1% | 0.11 |
| Those, and log alpha of 5 for 3 | 7.9% | 0.22 |
| Those, and speed bends less than the course does | 8.3% | 0.10 |
| Those, and no toll on a split | 7.8% | 0.14 |
| Those, and (n - 1)! to the power 0.7 | 6.3% | 0.18 |
| A credit of up to 9 nats for a grown table, half the toll, and the priors on course spread and speed | 6.5% | 0.14 |
| **As kept: a credit of 11 and those two priors, only in young and tidy water** | **6.5%** | 0.15 |

The power was not kept, since its gain grows with the table and would slice an old lane. On the 480, tighter priors alone gave 404 for 394. With the credit it was 412, with 2% more pieces, and the join by true lanes rose from 440 to 457.
Those runs had the tighter priors everywhere. A credit of 13 gained one more.

What went wrong on the way:

- **A tighter prior on the spread of speeds** cut the lanes of `spread` into fast and slow halves: 13 wrong worlds of 30, for 6. It was dropped. That kind still has 8.
- **A credit that never ends** gave a plain lane of 360 vessels two candidates, and a busy lane's tail a piece. It now fades between 40 and 120 atoms a table.
- **New York lost 0.015 nats** over three splits, and 0.04 on one. Longer steps for the learned scales did not win that back. A simulated estuary also kept only 0.66 to 0.77 of its ids over a day, on one seed in four,
  and which seed it was changed with every constant. So the priors are as they were, and all of the sharpness is now a factor that measured courses switch off. The four estuaries keep 0.88 to 0.94.
- **Judging tidiness by the learned scale** was too slow, and a mixed piece teaches the wrong scale: 7.9%, and none of 20 crossings at six degrees was parted.
- **Crowds of false returns** got the credit too, and opened a piece. They now pay it back.
- **The tighter prior on bends across** gave one odd vessel a piece of its own, which kept a bad sensor's wild rows on the map. It had bought only 0.2 of the points above.
- **No tail for a piece ten times as wide as its host** kept such wild rows from merging with a lane. But then the few that fell beside the lane stayed in it, and never went dormant. It was dropped.

## The join

| Design | Exact of 480 | Drawn worlds of twelve fields that are split, of 96 |
|---|---|---|
| The new pieces | 412 | 11 |
| Widths compared too | 418, where the last row has 419 | |
| Fluxes compared too | 418, likewise | |
| 32 constants fitted by an evolution strategy ([patch](patches/join-fitted-to-lanes.patch)) | 423, on the worlds of the fit | 23, with most of them |
| **Shapes weigh 1.3 times as much, once vessels could have sailed 300 m** | **419** | 11 |

Nearly all that the fit found was a heavier weight on shape. A map of a few seconds has only dots, and there that weight splits fields.

**Successors** had been tried [in one sector](open-water.md#the-piece-that-a-vessel-goes-on-to), with the origin's true counts, but not on fleets. On the 480 as recorded, 1,244 of 816,521 vessels went from one piece
to another of the same craft, and 598 of 52,810 pieces had any such vessel. Linking those gave 386 for 385. Also parting the established pieces between which none went gave 383 ([patch](patches/successors.patch)).
A field in the body could not say more than those counts, so none was added.

## Rules that were taken out, to see what they buy

| Without | Exact of 480, for 405 | Else | Kept |
|---|---|---|---|
| Corners | 389 | | Yes |
| Open water | 394 | | Yes |
| The seating of groups | 398 | | Yes |
| The trials of seams | 404 | Twice as many split fields | Yes |
| The rule for one craft's lanes side by side | 405 | Joined lanes in one sector | Yes |
| The grouping's memory of its last result | The same | Steps that only count no longer reach it | No |

So ablation found 20 lines, where 300 were sought. Tracing flow lines straight through the fields would save about 130, but by estimate would make a drawing four to ten times slower.

A cold fuse had gone from 20 to 36 ms. In a profile at 30 craft, 48% of it samples which water each stream has watched, and 8% is the join with listing and naming.

## Result

**The aim was missed by one.** Seeds 81201 to 81203 were run once, after all tuning. The last changes to the codec's priors and to the dating of live rows came later. 0.6.0 was given the same worlds.

| | 0.6.0 | Now |
|---|---|---|
| Exact sets of 87 | 76 | **79** |
| RMSE, m/s; adjusted Rand index | 0.143; 0.972 | 0.137; 0.979 |
| Bytes a step | 2.9 | 3.2 |
| Exact sets from craft that move, of 9 | | 9 |
| New York's unseen vessels, nats | -4.181, -4.163, -4.053 | -4.174, -4.150, -4.012 |
| Its next half hour: places and velocities, nats | -3.820, -3.950 | -3.759, -3.943 |
| The error in speed there, m/s | 1.80 | 1.75 |
| The error in vessels there, RMS | 3.24 | **3.75** |

Three more sets are within what the seeds do. `harbour` gained three, and `hub` and `many` one each. `offsets` and `radar` each lost one, and list a scrap. No kind's error rose by more than 7%.
A step of `offsets` takes 5.7 bytes for 4.0; we did not find out how much of that is this work's. Of the eight wrong worlds, five have joined or swapped lanes, and three a scrap.

**The next half hour has too many vessels:** 13.9 on average, for a true 11.8. After seven files of three hours, the long run has 17.3 for 14.9. It had 14.3 before the lab took to the batches that `feed` makes, which state their watch.
Fed at once, the week is right. We suspect that a short file's water is only where it has rows, so that the empty hours of quiet water are not counted. This is open.

**The false entries.** Vessels entered at a false spot in 7 of the 87 worlds of seeds 55101 to 55103. Mending that alone leaves 0.6.0 with the same six exact sets of those seven, and lowers their RMSE from 0.257 to 0.138 m/s.
That is about 5% on the mean of all 87, so earlier figures are that much too high.

## What is left

The scraps in `radar` and `offsets`, and the swaps at shallow crossings, were taken up [afterwards](swaps-and-slices.md).
