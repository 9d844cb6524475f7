# Margins for every count

## The problem

Only gates and zones had margins. Once [the margin became the promise](guessed-watches.md), patterns and densities needed them too, and a screen needed to know what would narrow a wide one.

## Patterns and points

The first version counted a pattern as it counts a zone, by probing the watch at up to 800 points. That would have been paid for each pattern of each list. Both new margins now come from the cells alone: a cell's exposure over its own stream's watched time says how many sensors saw the same vessels. Twelve patterns cost 6 to 9 ms among 300 craft. A point costs under 2 ms beside its 10, once the map's readings are there.

A point's margin holds both its density and the blurred density of the footprints around it. The sweep's points were over a quarter off twice as often as its zones, so they have a further 15% of error.

An unwatched point cannot have the margin [0, 0], which would say "empty". It has that of one second's watch, as a gate has. Water that was only glimpsed has the cause `unwatched` too. That closes the case of [water near a roamer](counts-that-stay-wrong.md): a quarter of it still has a small `watched_s`, but over 93% of it has that cause.

**The cause is given only for a wide margin,** so that the page, the commands and the exports agree on when to show a range. Wide is half the count more than the narrowest margin of that period. An absolute width would have made every count of the present a range.

## Gates near berths

Within 300 m of New York's berths, margins held 76 to 81% of counts. [A larger share of the two counts' difference](gates-and-zones.md) had been tried, and widened all gates. So we sorted 700 counts by nine features, to see which foretell an error.

| Feature | RMS error of the logarithm at ordinary gates, from its lowest quarter to its highest tenth |
|---|---|
| The spread of a cell's velocities, over their mean | 0.09 to 0.35 |
| The difference of the two counts | 0.14 to 0.33 |
| The traffic that passes an end of the gate | 0.18 to 0.19, but misses rise from 4% to 15% |
| The turn between two reports | 0.20 to 0.14 |

The first is near zero on a tidy lane, so it widens only water where vessels manoeuvre. The gate in the East River that read 4.6 for 2.9 is such water. We had suspected the weights of rows after long gaps, but the raw rows' own flux there is no higher than the crossings. The excess probably comes from sampling cells of 660 m that hold both berthing and passing vessels, and the figure still has it.

| Further error | The case that needed it |
|---|---|
| The velocities' spread, beyond 0.42 of their mean | New York's berths and the East River |
| 0.7 of the traffic within 50 m beyond an end | A winding river without a coastline. Counting both sides of the end made its margins begin at 0 |
| The change when draws sail only for the time between reports | Two berths 200 m apart, with 28 an hour for none |
| A growing share of the two counts' difference | The invented estuary's berths held 91.7%, and now 95% on sixteen fresh seeds |
| Upwards only, a third of the squared turn between reports | Velocities from sparse positions on a bend read 0.44 to 0.86 |

These were tuned on two draws of 400 gates. On two fresh draws, margins hold 94 and 96% near berths, and 96 and 98% at ordinary gates, for 91% in 0.8.0.
Ordinary gates in New York then reached 40% to either side, for 28%. On the sweep's lanes the widths did not move.

**That was narrowed afterwards.** About five points of it were the file's guessed watch. These are the medians of 1,210 counts without that reading, with each term added alone to those of 0.8.0.

| Terms | To either side | Margins that hold | The same near berths |
|---|---|---|---|
| 0.8.0 | 27.2% | 89.4% | 78.1% |
| The velocities' spread | 29.5% | 94.4% | 88.9% |
| The turn between reports | 28.3% | 90.1% | 78.5% |
| The ends | 28.1% | 91.2% | 82.0% |
| The growing share | 27.9% | 91.3% | 83.6% |
| The brief sailing | 27.2% | 89.4% | 78.3% |
| All | 34.8% | 96.4% | 93.1% |

No one term was the cause. Most gates have a little of some term, and the map's own tenth was fitted with that little in it. Refitting the weights gave only 33.5%. Counting the turn only from a quarter of the count gave 32.1%. Fading out errors under a fifth of the count gave 27.1%, but berths then held 90%, so large errors now count for more.
On 1,222 fresh counts, **ordinary gates reach 28.0% and hold 94.5%,** where 0.8.0's terms give 27.2% and 91.7%. Near berths they hold 93.1%, and reach 89% where they reached 64%. Most misses there are counts that are too low, so a margin that leans upwards may do better. Giving the low edge 0.6 of the error gained under half a point.

Two berths 100 m apart still read 48 an hour for none, outside the margin. So did two that are 400 m apart, with 10 an hour, if reports came once a minute. [Cutting cells at gaps](gaps-in-cells.md) has since brought such margins down to none.

## An hour's view

With `at`, `state` was the present's, so a weekday ferry was dormant on a Wednesday if the data ended on a Sunday. A route now *rests* in an hour if under a quarter of the vessels that the model expects then have come, in such hours or on that day of the week. It is then dormant, and its margin begins at 0.

A weekend ferry of 2 an hour read 2.65 after three weeks. It first sailed on the sixth day, so its rate was taken over 16 days of 21, while its hours were still held against all three weeks. Both now count from the same moment, and it reads 1.98.

A weekend that was never watched took the weekdays' figure as known. It still does, but with a margin from none to over twice as many, and the cause `other_days`.

Nothing foretells a holiday. So `at` is defined as the usual traffic of that hour, and its margin is that of the usual figure.

The CSV download and `wakemap export` differed at some points. The hour was not the cause: a grid's sample depends on how many cells its box holds, and the export asks in tiles. A large grid is now counted in the same tiles.
