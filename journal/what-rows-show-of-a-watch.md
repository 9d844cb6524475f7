# What the rows show of a guessed watch

## The problem

Once [the margin was the promise](guessed-watches.md), its two readings took the worst of every history. An independent reading found margins that held and were useless, and others that still missed.

| Case | Margin | Truth |
|---|---|---|
| Two craft share a lane's vessels out, for 24 minutes a day | 0.08 to 338 for all time, and 0.07 to 633 for the present | 22 |
| One craft does the same alone, and reads right | 0.16 to 332 | 22 |
| A plain fleet, in shares of the truth | 0.39 to 1.22 | 1 |
| Three small excerpts between whole files | It ended under the truth | 31 |

The second row showed that sharing was not the cause, as we had thought. So the rule here is to drop each history that the rows refute, and to add none to the figure.

## Four histories that the rows refute

| History | Why it is refuted | What that gains by itself |
|---|---|---|
| The sensor watched through each night | It stopped with twenty vessels in sight, and began again with as many. A body marks such a stay `CUT_OFF` | The first row's low edge rises from 0.08 to 4.4, or to 8.9 with the next |
| The craft has two sensors | Each batch goes on from the last, which two callers' cannot both do. The mark is `ALONE` | A plain fleet's low edge is 0.77 again |
| The sensor watched each lane only on the day when that ran | The same stream saw other lanes in the same square on the other days | The first row's top falls from 338 to 35 |
| A new lane's present is too low by the share of the watch that came before it | The present already divides by its own life, so that was counted twice | The present's top falls from 633 to 39, with the row above |

The first two are bits of a field that such stays did not use, so the format of bodies is the same, and an older body has the wider margin.

**The first test for an outage was too strict.** It asked for a quarter of the usual vessels at both ends, and chance failed one night of twelve. One doubted night outweighs twelve days of twelve minutes, and the low edge was 1.7 for 22. A night that is wrongly marked costs only its own share. The test now asks for more vessels than could have come in one report's time, or left in three.

**That was enough only for two craft.** An independent model tried three and four. Each then has so few vessels that some nights fail the test, and low edges fell to 0.2 for 22. A craft now also counts as off if another on its water surely stopped and began again with it.
The present's top missed in 6 of its 28 cases too. Taking a new lane's own life out of the high reading had taken the sharing out with it, so the reading now keeps the number of sources that have lately watched. These are the medians of 15 fresh seeds each, in shares of one craft's reading. All 90 margins hold.

| Craft | All time | The present |
|---|---|---|
| Two | 0.39 to 1.74 | 0.25 to 2.07 |
| Three | 0.26 to 1.77 | 0.17 to 2.11 |
| Four | 0.19 to 1.81 | 0.13 to 2.28 |

**Counting twin tracks** was weighed for the second row, and not built. A sample of places on each full minute would show two sensors even within one batch. But in dense lanes many vessels have a neighbour by chance, and a second sensor's offset is unknown. The order of batches needs neither. Its price is that one caller which lists a vessel under two ids is no longer allowed for, as it never was with a stated watch. Those are the rows of a tug and its barge.

## The figure stays at half

Take a lane of tugs, each with a barge within a sensor's noise of it. In one history, one craft gets the tugs and the other the barges. In the other there are no barges, and each craft has its own sensor. Both craft get the same rows in both, and the counts differ twofold. `test_repeats.py` builds that pair, and the margin reaches from the one to the other with only the usual error beyond.

That proof does not cover irregular traffic, whose raw rows do differ. Only [a sample of sightings](telling-repeats-from-shares.md) could carry that to a reader, and it read overlapping sectors half as high again. So none of the figure was won back, and this case is closed by its margin.

## Repeated silences

The high reading took off one pause. It now takes off the sum of a lane's *lapses* if that is more. The sum is one spare digit of the lane's timetable.
The difficulty is that New York's week is thin: a craft's share of it has the same rows as a station that fails. These are that file's high readings over its figure, on eight craft, at the median cell. Without lapses it is 1.04.

| A pause is a lapse if | New York | What failed |
|---|---|---|
| It lasts three headways, with under three vessels in the square | 1.32 | |
| The same, with no vessel at all in the square | 1.24 | It would not see excerpts |
| The same as the first, up to the lapses of the square's busiest lane | 1.32 | Nothing was gained |
| It lasts 2.5 to 6 headways of distinct vessels | 1.08 | A restart rounds the count of vessels down, and a radar that restarts held 65% |
| It lacks 1,000 s of the usual vessel time | 1.42 | |
| **The last, and in a file also the one before it, or it holds whole files** | 1.08 | |

A live sensor's craft sees all that the sensor does, so the short rule serves it. A file's boundaries show in its watches, which abut within a file and not between two.
Having the feeder name lent water would be more exact. But a source's name also keys its tracks, its pace and its ledger.

A lane's ordinary gaps make long pauses too, so a fifth of its other time is left to it. With that and [the narrower terms of gates](margins.md#gates-near-berths), New York's gates reach 41% to either side when it is fed as a file, and reached 53% without both.

On fresh lanes with under three vessels in sight and three to eight silences, 99 of 100 margins hold for a file. All of 40 do for a caller that says nothing, for a radar, and for one that restarts. Their tops are 1.2 to 2.2 times the truth at the median.
Silences that are no longer than a few of a lane's own gaps are not counted. They leave the rows of a thinner lane, as a sensor that misses vessels does.

## A lane that closes as its sensor is relieved

A relief watched its small box only for another caller that had ended before it began. After a stated sensor, a file, or a hand-over that overlapped, a closed lane in that box stayed active, and its margin did not reach 0.
The test is now whether the relief ran only before or after that lane's own traffic, which needs no pairs of streams.

A lane beyond the relief's own traffic still stays `active`. The relief sends the same rows if that lane has closed, and if it runs on out of sight. Its margin reaches from 0 to its old traffic, with the cause `guessed_watch`.

## Other faults that the work met

| Miss | Cause | Mend |
|---|---|---|
| 0.31 of a shared lane, and 1.25 of a whole one | Without a watch, a report that is missed at a pace of three minutes begins a new voyage | Both readings allow for 1.5 times |
| Twice a night lane's vessels, from files | The first file's outline lacked the lane, and the low reading filled silences only forwards | For a file it fills both ways |
| A margin from 11.4, for 9.7 | A box over 10 km wide was not watched throughout in the low reading. The allowance for two sensors had hidden that | It is |
| A margin up to 35,256, for 0.12, once a live receiver followed a week's file | The high reading let the shortest watch of a stream's sources have seen all its vessels | It takes their mean, so a glimpse at most doubles the top. The mean alone then missed a cell that only a stated radar saw, on seed 181461, so a stated source also counts by its share of the rows |

## Scores and costs

On 200 fresh seeds from 181300, 0.5% of answers were wrong and 99.5% of margins held. The mends for seed 181461 and for four craft came afterwards, and made that 0.4% and 99.6%. On 200 more from 181500, which nothing was tuned on, it is 0.5% and 99.5%. [Accuracy](../docs/accuracy.md) has that table. Where craft share their vessels out, 98.8 and 99.1% hold for all time. Before this work that was 96.1% on one set of seeds and 98.5% on another, so the gain there is not shown.
The sweep's margins for guessed watches are still about twice the truth, since most of its harbours have several sensors, each of which may have seen other vessels. Thirty of the 400 harbours miss more than once. Seed 181494 reads a quarter of a lane, with a top of 0.41, where a sensor that shares its vessels out works beside two stated ones. Seed 181564, whose receiver docks and comes as files, reads 4.6 times the truth, with a low edge of 2.1. [Both are traced](two-harbours-and-a-patrol.md).

For four plain craft over 700 s, a step has 6.744 bytes for 6.739. A fold took 4.8 and 5.5 ms for 5.8, on busy cores, so its cost is within the noise. The margins of a young map of 300 plain craft take 12 ms, as before. An old fleet with many reliefs or shifts was not timed.

## The worst present of 200 harbours

Seed 160164 ends at 22:00, an hour after one of its lanes opened for the night. The truth is the last half hour's 2.02 vessels. The pulse fades over half an hour, so it has 1.53, and the lane's mean of 0.66 pulls that to 1.32. The margin ends at 1.99.
Nothing is faulty, and it is the tail of that lag. In 22 fresh harbours that end an hour after a lane opens, counts are 0.89 of the truth at the median, and 98% of 162 margins hold. A reading of the bare pulse would hold this seed too, but would widen the margins of stated watches.
