# The model as a library

A researcher who wanted the model on a data frame had to start three craft. Three streams of walkers in a 20 m hall gave no pattern and no word.
`wakemap.Map` now runs the model in one process. `benchmarks/library.py` repeats the figures for New York and the times.

## What it reuses

`library/` lies above `client` and `node`. Rows pass the client's `Table` and then the craft's `batches.read`, all at once, so an error names the user's own row.
Replies come from the craft's `answers`, and the plot from `flow_lines` and the export's arrows. Only the candidates' log density had to move, down from `lab/accuracy`.
The price is that the first use of `wakemap.Map` imports aiohttp and the replication core, which it never calls.

## One summary is too small for a harbour

The first version was one learner. It was scored on New York's week, with the last two days held out, on 8,000 moving rows.
A hundredth of each density is a wide Gaussian's. Higher is better.

| Learned by | Nats a row | Moving rows listed | Patterns |
|---|---|---|---|
| Three real craft, through `feed` (two runs) | -3.761, -3.759 | 95.6%, 95.7% | 39 |
| One learner | -3.975 | 88.0% | 25 |
| One learner, with the watches that `feed` states | -3.918 | 88.2% | 26 |
| Three learners, with `feed`'s watches and sectors | -3.767 | 93.6% | 31 |
| A learner for each day | -3.893 | 93.6% | 33 |
| A learner for each fixed square of 16 km | -3.855 | 94.7% | 33 |
| Three learners, cut at the quantiles of latitude | -3.743 | 94.6% | 38 |
| Four sectors once the first is full, in one update; hourly | -3.756; -3.787 | 96.4%; 97.1% | 38; 31 |
| **Eight sectors**, in one update; hourly | -3.750; -3.779 | 97.9%; 97.1% | 41; 40 |

`feed`'s watches were the first guess at the cause, but they gain only 0.06 of the 0.21 nats. The cause is room. A learner keeps about 180 pieces, and the harbour fills three.
Quantiles of the rows are not known online, and fixed squares leave the Upper Bay in one. So a map starts with one learner, which is all that a hall needs.
When that is full, its cells are cut into eight sectors of equal count, by `feed`'s own rule. Three of four sectors filled again, and none of eight did.
If the first learner filled within its first update, nobody has seen it, and the sectors learn those rows again.
Rows with a `watch` stay with one learner, as at a craft, since each sector would count the whole watch.

That choice was made on the split above. On another, with three vessels in ten held out, the library is 0.025 nats behind the fleet, where it had been 0.22.
The cause of the rest was not looked for. These figures are of a wheel in a clean environment.

| Learned by | Days held out: nats, listed, vessels | Vessels held out: nats, listed, vessels |
|---|---|---|
| Three real craft | -3.759, 95.7%, 14.1 | -4.279, 95.2%, 8.4 |
| One update | -3.750, 97.9%, 14.6 | -4.304, 95.8%, 8.6 |
| An update for each day | -3.745, 97.7%, 14.6 | -4.314, 95.7%, 8.6 |
| The same, pickled and loaded each day | -3.857, 97.6%, 16.3 | -4.321, 96.2%, 9.3 |

The first five days' own rows show 15.3 vessels under way, on patterns or not.

## Scale

The model's constants are in metres and seconds, and many are in its stored format. So the library converts rows and answers, and the model is unchanged.
Lengths are divided by `scale`, speeds by some power of it, and times by what follows. These are four halls for each power, at a scale of 0.01.

| Power | A walker becomes | Nats a row at 1.3 m/s | Halls with three patterns at 0.3 m/s, and their nats |
|---|---|---|---|
| 0 | 1.3 m/s | 1.454 | 0 of 4 |
| 0.25 | 4.1 m/s | 1.715 | 4 of 4, 4.21 |
| 0.35 | 6.5 m/s | 1.733 | 4 of 4, 4.46 |
| 0.5, as for a ship's model | 13 m/s | 1.738 | 4 of 4, 4.62 |

With a power of 1, a walker would pass the limit of 100 m/s. At 0.5, anything over 0.05 m/s would be under way, which is less than a camera's noise, and 10 m/s would be refused.
A third was chosen. It also keeps the year 2100 within the model's times at the least scale, so times need no origin that merged maps would have to share.

On fresh seeds, from the wheel, all 84 halls had exactly three patterns. Thirty were plain, and the worst of their three velocities was off by 1.8% on average, and 3.4% at most.
Six each had slow walkers, runners, thrice the noise, 25 Hz, 1 Hz, thirty walkers, times from zero, no ids, or people who stand. Their worst error was 7.7%, with the noise.

A site that is too small gets a warning, and no refusal. One camera may rightly see too little for a pattern of its own, and be merged later.
Guessing the scale from the first rows was not tried, because maps that guessed differently could not be merged.

## Merging and copies

A map is a table of streams, each with a count of its updates, and a merge keeps the higher. That is right only while a stream has one writer.
So a pickled, copied or forked map writes new streams, as a craft does after a boot. If it went on with the old ones, a merge with the original would lose the rows of one of them.
The price is in the last row above: up to 0.11 nats if a harbour is stored and loaded every day, and a pickle that grows with each load.
Craft avoid that by folding each batch twice, which was not built here.

A stream's identity is random, but the name that the model sees is a hash of its first rows. So the same updates give the same ids.

## Times

In processor seconds, on one core of an AMD EPYC that other work shared. Nothing was tuned for speed.

| Call | Seconds |
|---|---|
| `update` of 10, 1,000 and 169,122 rows of New York | 0.009, 0.09, 23 |
| `update` of 12,000 and 1,024,000 rows of a hall | 0.6, 47 (and 610 MB) |
| Ten more rows, after the week | 0.06 |
| `patterns`, after the week | 0.2 |
| `velocity` at one point, first and later | 0.04, 0.003 |
| `velocity` and `log_density` at 10,000 busy points | 3.1, 0.6 |

`velocity` is five times slower than `log_density`, which solves the same points. It builds the API's rounded objects on the way, and does not sort its points by place.
