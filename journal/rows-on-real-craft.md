# Years of service, on real craft

**Problem.** The recipes for closing lanes, ferries and bad sensors had mostly been run on the model
alone, on the seeds that it was built with. `benchmarks/service.py` runs them on five real craft
through the Python client and the commands, with `t` running ahead of the clock. After each, all five
must give the same patterns and velocities for both periods. They did, within 5 s.

## What was wrong

| Recipe | Before | Cause and cure | After |
|---|---|---|---|
| New streams after 22 h, then 2 h slower | 5.80 m/s in `period=all`, for 5.92 | Each cell saturated alone. Cells on one square now saturate together | 5.88 to 5.91 |
| A lane closes, and its only craft sends nothing more | Active for good | A stream that saw its vessels leave is taken to watch on | Dormant |
| A ferry's first pause | Not offered | A flow that ran for over 30 minutes with under 32 vessels gets 12 hours | Offered |
| A thin ferry's second run | Unlisted | The passes that it needed grew during its pause | Listed |
| A lane closes | 97 points still answered, on the model alone | Pieces of one odd vessel never fell silent. They now go with their lane | None on that seed |
| A lane reverses, a day after a pause of 2 h | Weight 0.097 | The garrote keeps nine vessels' worth. Missed vessels now quarter it | 0.023 to 0.025 |
| `first_seen` of a file | 4 and 14 minutes late | It was the end of the first batch | Exact |

Steps stayed the same size, to the digits in `docs/statistics.md`.

## Options that lost

These four were only reasoned about.

- **A heartbeat from a craft that sees nothing.** It would change digests with no batch, and a live
  craft with a dead sensor does not watch. How a stream ended tells more, at no cost in bytes.
- **Saturating by a stream's share of the time.** A new lane that only the new stream had seen would
  have had almost no weight. The share has to be by pattern and square.
- **Twelve hours of patience for every young flow.** A closed lane must be dormant in two. Only the
  number of vessels tells them apart, so a busy ferry is still dormant in its first pause.
- **Leaving out very light cells at a lane's edge.** It would end the margin that scattered positions
  leave, but in a real harbour such cells are what answers the last few percent of vessels.

## Wrong guesses

- The ferry's patience was first given to single pieces too. One with ten scattered rows then kept
  8.9 times the lane's water answered. Only whole patterns get it now, which left 1.25 on that seed.
- Missed vessels first took a paused flow down to its floor of 2%. By arithmetic, a ferry across a lane
  of 600 vessels an hour would then fall under the least share that is offered.

## Figures

| Recipe | Seeds | Result |
|---|---|---|
| 15% slower after three days | 201, 301 | 5.08 to 5.15 m/s for 5.1, with a deviation of 0.06 or 0.07 |
| A new lane in a 60-day map | 101 | 0.44 of the traffic after an hour, for a true 0.43 |
| Ferry, six pauses | 201 to 203, 301 | Offered under one id in all |
| Compass, knots, clocks, `discard` | 101, 201, 301 | No trace |
| Scattered positions | 101 to 106, 201 to 203, 301 | Two kept 1.25 and 1.67 times the water. On the model alone, 5 of 25 more kept 1.4 to 2.6 |
| A steady lane | 101 | One id on 14 of 14 days |
| Twelve changing lanes | 101 | 150 of 150 found. 12 or 13 listed after only 74 changes; 8 to 14 in all |
| `score tide --fleet --craft 12`, 900 s | 111 to 113 | 1.80, 0.71 and 0.75 times the central error. In the first, two patterns were joined |
| `score radar --fleet --craft 12` | 111, 112 | 1.16 and 1.53 times; regions cover 95% |
| The demo, 12 craft | 3, 4, 5, 204 | Seed 4 lists its new lane twice. Pieces merge in the first second, which the map does not announce |
| New York, 30 craft, at once | 112 | 33 patterns, +0.44 nats, 0.3% unanswered, 0.6% of track apart |
| The same, a day at a time | 111 | 22 patterns, 81 to 95% of rows keep their id, 3.3% apart |

## Lanes that meet

Among twelve changing lanes, the join merges those that meet end to end or at a shallow angle. One
flow's stretches open together, so we tried refusing the link between pieces of one stream that opened
over an hour apart, unless they overlap or have adopted one id. On the model alone, the mean number
listed rose from 10.6 to 11.2 over two seeds, and New York barely changed.
On real craft, over the first 80 changes of seed 101, it rose from 10.6 to 11.0, and 12 or 13 were
listed 23 times in place of 15. A piece that adopts its neighbour's id in its first minutes escapes
the rule. We left it out: it gains little, and could part a lane that is extended later.

Those 15 of 80 are far fewer than the 74 of 150 above, which came from an earlier commit on a much
busier machine. We did not find out whether the commit, the timing of adoptions or the later lanes
made the difference.
