# How many worlds are exact

**The aim** is that 80 of 87 fresh worlds list exactly their true patterns. The score before this work was 77. The last draw scores **83**, but that is no gain over 0.8.0: the count moves by about three with the seeds, and the true rate is near 80 for both.

## Why worlds are wrong

Seeds 183000 to 183003 gave 106 exact worlds of 116. We drew the pieces of eight of the ten wrong ones.

| Cause | Worlds |
|---|---|
| Two lanes share water, course and speed for a stretch, and are joined or swapped there | 5 |
| A lane runs within a field of the same course and speed | 2 |
| One vessel, seen for 55 rows at the area's edge, joined two lanes that lay 5 km apart | 1 |
| Part of a lane in `harbour` goes to another pattern, or to none. These were not traced | 2 |

**The commonest cause was not mended.** Its pieces are already mixed at the craft that measures them, and [earlier work](swaps-and-slices.md) had tried many rules for it.

## What was tried

Recorded pieces were joined again, in 111 of those worlds and 144 of harder kinds with one scan in eight. The rows' likeliest pieces stood in for the posterior. Of the 255, 211 were exact.

| Design | Mended | Broken |
|---|---|---|
| Two busy pieces that one craft keeps on the same water count against each other | 1 | 11 |
| That, if one is 1.7 times as wide | 0 | 1 |
| A gap costs 0.06 for each vessel, for 0.026 | 3 | 2 |
| No link over a gap from a piece of one vessel | 1 | 3 |
| A piece of one vessel links to only one larger piece | 2 | 1 |
| Any piece links to only one of those with ten times its rows | 4 | 1 |
| **A piece has few rows below 60, for 20** | 2 | 0 |

## Two scores, and a wrong choice

We chose the rule of ten times, and scored it on seeds 183100 to 183102. It gave **78, and 0.8.0 gave 80**. The two worlds that differed were both broken by that rule. So it had only moved near ties, and its gain had been chance.
It was replaced by the last row of the table, which mends the one plain fault and broke neither of the two. Those seeds had then been used, so the final code was scored once on new ones.

| Seeds | Code | Exact | RMSE, m/s | Bytes a step |
|---|---|---|---|---|
| 183100 to 183102 | The rule of ten times | 78 of 87 | 0.130 | 3.2 |
| | 0.8.0 | 80 of 87 | 0.133 | 3.2 |
| 183110 to 183112 | **The final code** | **81 of 87** | 0.126 | 3.2 |
| Their first 48 worlds | The final code | 44 | 0.130 | 3.2 |
| | 0.8.0 | 44, the same ones | 0.135 | 3.2 |

The run of 0.8.0 on the last seeds was stopped after 48 worlds, for want of time. All six wrong worlds of the final code have two flows that are joined, wholly or in part.
The lower error is mostly that of [the tide](margins-of-young-velocities.md): on the first seeds `tide` erred by 0.090 m/s for 0.167.

## Craft that move

`patrol`, `overlap` and `roam` ran on six craft for 4,500 s, with seeds 183100 and 183101, under the rule of ten times. All six were exact, as in 0.8.0, and each RMSE was within 0.001 m/s of 0.8.0's.
A step of `overlap` took 14.9 and 19.7 bytes, for 9.4 and 14.3. On the first seed that stayed so without the tide's shifts. It came with other changes of the body, probably the cutting of cells at gaps.

## After the score

The rule for few rows had taken 60 both as their number and as the ratio to the larger piece. A piece of nine rows could then join two lanes of 480, and one of forty seeds in `tests/model/test_odd_sensors.py` listed six lanes for eight.
The ratio is 20 again, as in 0.8.0. The worlds were not scored after that, nor after [the last change of the cuts at gaps](gaps-in-cells.md#a-gap-that-others-sail).

## A third draw

Seeds 186700 to 186702 were scored at 30930813, after the work on reads and most of that on radios. The sketches of wide pieces came later, and were [scored apart](what-a-leap-holds.md).

| Code | Exact | RMSE, m/s | `cov`; `mean_cov` hold | Bytes a step |
|---|---|---|---|---|
| 30930813 | **79 of 87** | 0.137 | 0.96; 0.99 | 3.3 |
| 0.8.0 | 80 of 87 | 0.138 | 0.96; 0.99 | 3.3 |

That misses the target by one. The two differ in one world of the kind `rare`, whose three worlds err by 0.253 m/s for 0.124. It is not traced. `tide` errs by 0.108 for 0.178.

## A fourth draw

Seeds 188000 to 188002 were scored once, with [the new rule of listing](crowds-and-thin-lanes.md).

| Code | Exact | RMSE, m/s | `cov`; `mean_cov` hold | Bytes a step |
|---|---|---|---|---|
| That of 0.9.0 | **83 of 87** | 0.129 | 0.96; 0.99 | 3.2 |
| 0.8.0 | 82 of 87 | 0.132 | 0.96; 0.99 | 3.1 |

The same four worlds are wrong in both: three have lanes that are joined, and one has a spare pattern. 0.8.0 also joins two lanes of `forks`. So these seeds are easy, and the listing gains nothing on them.
`harbour` errs more than in 0.8.0, by 0.305 m/s for 0.287, and `opposed` by 0.135 for 0.128. `tide` errs by 0.118 for 0.166, and `radar` by 0.153 for 0.187.

One split of New York's week (seed 188400) was learned by twelve craft with no network. It gave 37 patterns for 0.8.0's 31, and the vessels that were held out had a log density of -4.504 nats for -4.506.
Ten fresh crops (seed 188200) listed 86 to 100% of their moving rows on 1, 3 and 12 real craft.

## Scored again for the release

[Crowds then left the lanes that they were seated with](crowds-and-thin-lanes.md#a-lane-took-in-the-crowd-around-it), and a thin lane stayed active after a busy spell. A reader who had written none of the model checked those changes, mended two more faults of crowds, and scored the result.
Nothing was tuned on these seeds. The code lacked only the last savings of time, which change no result.

| Trial | Seeds | Result |
|---|---|---|
| Every kind | 188000 to 188002 | 83 of 87 are exact, and the RMSE is 0.129 m/s. The same four are wrong, and no world's RMSE moved by 1%. |
| Counts | 189000 to 189199 | Of 12,967 answers, 0.4% are wrong, and 99.6% of margins hold. |
| Ten crops of New York | 189201 | The 30 loads list 98% of their moving rows on average, and 85% at the least. |

**One harbour's `at` is wrong, as it was in 0.8.0.** In seed 189036, one patrol hears AIS every 180 s. Twelve of its zones and gates read 3.5 to 6 times the truth, outside their margins, and the same in both releases to three digits. It has since been [traced and mended](bugs/a-patrols-hours-did-not-add-up.md).

### Margins beside 0.8.0

The aim is that sensors which state their watch have margins no wider than in 0.8.0. An earlier draw of 26 harbours had the present at 1.09 of the truth, for 1.07.
Both releases' sweeps draw the same traffic and batches from a seed. So each answered the 38 fresh harbours whose sensors all state a watch, and the 1,509 zones and gates were paired by their truths. 0.8.0 has no margins for points or patterns.

| Asked for | Answers | Median width; 0.8.0's | Mean width; 0.8.0's | Ratio of a pair, at 5, 50 and 95% |
|---|---|---|---|---|
| All time | 461 | 0.437; 0.439 | **0.622;** 0.609 | 0.97, 1.00, 1.06 |
| The present | 119 | 1.041; 1.040 | 1.062; 1.066 | 0.96, 1.00, 1.01 |
| `at` | 929 | 1.419; 1.419 | 1.544; 1.560 | 0.97, 1.00, 1.03 |

So the aim holds for the usual margin, though not for each one. Without seed 189017, the mean for all time is 0.602, for 0.603.
There one craft has a patrol's AIS and a radar at other hours. 0.8.0 read up to 1.9 times the truth, and held it in 6 of 18 margins. The count is now right, and the reading `mixed_sensors` keeps the margin's top where it was, so the margin is about 1.6 times as wide and holds in all 18.
