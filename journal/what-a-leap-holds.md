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

