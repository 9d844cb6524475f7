# What a patrol's steps and leaps hold

## The problem

Every craft relays every review, and a craft that returns or meets the other side of a partition needs a *leap* for each stream. Each byte a second of detail, for each of 300 patrols, costs about 10 kbit/s on the busiest channel.
A heal takes a second more for each 11 to 13 bytes of a ten-minute leap. A day-old patrol published 1.0 B/s, and its leaps had 264 bytes over ten minutes and 458 over 25.

Figures are from the recordings of `benchmarks/air_model.py`: sectors of `fields12`, with the budget of one of 300 craft. A part's bytes are what a leap loses if its base has that part already.

**We expected cells, and they were a tenth.** The largest part was the timetables of traffic.

| Bytes of a day-old leap | Ten minutes, 0.8.0 | Now | 25 minutes, 0.8.0 | Now | Floor at 25 (estimate) |
|---|---|---|---|---|---|
| Timetables and hours | 101 | 39 | 194 | 74 | 35: two digits of each of 20 components |
| Stays | 55 | 57 | 116 | 116 | 70: six new ones, and which pairs have merged |
| Pulses, counts and dates | 87 | 85 | 106 | 99 | 50: the pulses alone |
| Cells | 22 | 22 | 42 | 42 | 42 |
| **All** | **264** | **204** | **458** | **331** | **200** |

## Timetables

| Option | Ten minutes; 25 | Verdict |
|---|---|---|
| Send them every six hours | About 170; 290 (estimate) | Refused, see below |
| A row goes again only when a digit is off by 3, or by 5, and not by 2 | 251; 436, or 239; 443, for 255; 439 | A new day's digit grows from 0 in every row, so all go anyway |
| Code them digit by digit, each by whether its place changed in the row before | 220; 377 | Less than we had hoped |
| **And expect a row's digits to shrink together, and give a leap its own odds for changed rows** | **204; 331** | Chosen: body format 6 |

**Holding timetables back would have given wrong answers.** A reader divides a timetable by the exposure of each hour, which it takes from the stays, and those are fresh.
On a first day, the last six hours would have been watched and had no traffic, and on the second they would have had half. A stay's own timetable is filed by its place in the table, so a late one would also have described another stay.
We reasoned this from the reader's code, and did not score it. Correcting it there needed a new rule, to gain 35 bytes over a coding that loses nothing.

**The old coding took eight digits as one number,** so a change of the fifth cost 25 bits. Our first try saved only half of that, and most digits that it sent had *fallen*.
When a timetable's largest slot passes a power of two, its scale doubles, and all its digits shrink by the root of two. On a second day that happens to most. A whole body is 5% shorter too.

The three new models were fitted on the odd sectors of one recording, and the table has the even ones. Other worlds were not fitted.

## Pulses

A pulse went every 32 s and a review every 16, each with its header, stays and hours. Both periods now stretch with the cells' dead-band: up to four times, as a craft's share falls from 6 B/s to 1.5. News still goes at once.

| Rule | A day-old patrol's detail, B/s | RMSE in a tide, m/s |
|---|---|---|
| 0.8.0 | 0.99 | 0.193 |
| Four times rarer | 0.56, and 0.46 in format 6 | 0.213, and at one time 0.26 for 0.17 |
| And on time if the speeds are off by 2.5 steps, on average | 0.46 | 0.208 |
| **By 1.5 steps,** which is 3% | **0.47** | **0.192** |

The RMSE is the mean of five times from 300 to 900 s and of two draws of the budgets, for twelve craft with the budget of 300 (`tide`, seed 185401, which also chose the threshold).
An earlier score of this change had found only 4% in a tide, but in an old map that erred by 0.45 for other reasons.


In other young worlds the rarer pulses left the RMSE within 1% (`patrol`, seeds 185403 and 185405), or raised it by 6% (`birth`, seed 185402), where the new lane was listed after 20 s, as before.

**Answers by the hour do not trail any further,** since timetables go with every review. Six day-old patrols were fused from their coarse bodies and from their fine ones, at two times.
For the 24 hours of the day, the coarse map had 0.80 to 0.98 of the fine one's vessels, against 0.73 to 0.98 under the old periods. The lowest is the running hour in both. The present had 0.95 in both.

## A young patrol's cells

A young patrol's ten-minute leap has 775 bytes, of which 610 are cells, and its detail is a quarter of the busiest channel. We meant to cut its budget, and found that it was already starved.
Twelve craft with the budget of 300 erred by 0.79 m/s among twelve flows, against 0.19 with no budget, and never had the right patterns.

A short review [sketches](a-budget-of-detail.md) a piece as one cell, but only if it is compact, and a patrol's pieces are 7 km wide. So they went cell by cell, and most of their water was missing, while the stays said that it had been watched.
**A wide piece now has a sketch in each square of 2 km,** which its own cells replace as there is room. That takes the same bytes, and its vessel time goes together with its exposure.

| Twelve craft, mean RMSE from 300 to 900 s | Before | Sketches by square |
|---|---|---|
| `fields12` with patrols, seed 185404 | 0.79, with 0.95 of the vessels | **0.27,** with 1.00 |
| `overlap`, 185409 | 0.17 | **0.10** |
| `patrol`, 185403 and 185405 | 0.113, 0.204 | 0.112, 0.208 |
| `patrol` with a new lane, 185407 and 185408 | 0.135, 0.171 | 0.132, 0.184 |
| `tide`, 185401, whose craft stand | 0.192 | 0.192 |
| `harbour`, 185410, and `ragged`, 185411, whose craft stand, against the periods of 0.8.0 too | 0.388, 0.075 | 0.382, 0.075 |
| `fields12` with patrols at two hours, with thinned rows, 185406 | 0.108 | 0.109 |
| The same with craft that change sector, at four hours | 0.078 | 0.081 |

Each young figure is of two or five draws of the budgets. Single times still reach 0.5 to 0.8, at 300 s.

## Smaller budgets, which were refused

| Option | Gain | Price |
|---|---|---|
| A new cell waits for a whole pass, and not a quarter | None: the budget is spent anyway | A quarter more error among twelve flows |
| Dead-bands twice as wide again | 3% of the bytes | 3% more error |
| 1 B/s for all, for 1.5 | A quarter of the bytes | A new lane among craft that stand took 92 and 112 s, for 20 |
| [The same for craft that move](patches/a-higher-price-for-craft-that-move.patch) | 13% of the bytes in `patrol` | 0.21 for 0.15 on one seed of two |
| That, with reviews of 16 cells | 16% | 0.24 on that seed |
| A pause of 6.5 s between saves, for 3.5 | A tenth of the channel, among 75 craft | 2.4 s of delay |

**A new lane among young patrols can take over a minute,** since the craft that see it are in debt. With twelve craft it took 16 to 128 s before the sketches, and 28 to 108 s after, with medians of 54 and 34 s.
[An overdraft for a new piece](patches/an-overdraft-for-a-new-piece.patch) gave 20 to 28 s on one seed, and 80 to 128 on the other, where a patrol's other new pieces had used it up.

## Craft that change sector

They still spend their whole budget for ever. Twelve of 36 craft in `fields12`, four hours old, seed 185406:

| Budget, B/s | Cells published, of 1,430 | RMSE | Vessels over the truth: long run; present | Patterns |
|---|---|---|---|---|
| Fine bodies | 1,430 | 0.066 | 1.02; 1.03 | 12 of 12 |
| 1.5, before the sketches | 794 | 0.078 | 1.01; 1.00 | 12 of 12 |
| 1.5 | 638 | 0.081 | 1.04; 1.05 | 12 of 12 |
| 1 | 443 | 0.100 | 1.01; 1.00 | 12 of 12 |
| 0.5 | 204 | 0.115 | 0.98; 1.03 | 12 of 12 |

An earlier trial of a third of the budget had 7% too few vessels in the long run and 26% in the present. With sketches the counts hold, but the velocities err by half as much again, where a tenth is allowed. So the budget stays.
Publishing only what the fleet lacks was not built. It would have to leave out the stays of that water too, and the coarse body has one table of them for all pieces.
