# The present

The pulses, as of 0.3.0. [Scoring it ahead](scoring-the-present-ahead.md) replaced the rules that read them.

**Problem.** Cells never fade, so 0.2.0 gave the mean of all history: a day after a lane slowed by
15% it gave the old speed, and a reversed lane kept its weight. Fading the cells had been tried in a
prototype. It lost a ferry that runs one hour in twelve, and still erred by 0.32 m/s in a tide.

**Choice: pulses,** with these departures from the prototype's.

| Departure | Why |
|---|---|
| The origin gives a ratio to its own cells, not a centroid and a speed | The reader needs no posterior to use it, and a field's gradient adds no noise |
| Two memories, 20 s and 30 minutes | A tide needs the first. A lane with a dozen vessels in sight cannot be held to 3% without the second |
| Changes must pass a threshold, and are otherwise exactly zero | Steady worlds keep their answers, and skip the solve |
| Each stream keeps its own time. The fleet's present is not the median of them | After a year most streams have ended, and the median is theirs |
| A silence counts only while the stream sends other rows | Otherwise every outage, and every sparse history, teaches a long timetable |
| Cells can be dormant too | A bad sensor's scatter lies in components that stay alive |

## A tide

World `tide`, 30 craft, seed 11. RMSE in m/s. Each row adds to the one above; the dead-bands were
widened at the fourth.

| | 600 s | 1,200 s | 1,800 s |
|---|---|---|---|
| `period=all` | 0.42 | 0.59 | 0.74 |
| Pulses | 0.300 | 0.238 | 0.215 |
| Slopes within tracks count less while the speed changes | 0.166 | 0.143 | 0.143 |
| Wider dead-bands | 0.177 | 0.158 | 0.154 |
| The line through both pulses is carried on by their lag | 0.160 | 0.136 | 0.134 |
| Pulses are restated against the coarse cells | 0.148 | 0.130 | 0.126 |
| A central learner with true labels and its best memory | 0.116 | 0.132 | 0.123 |

The largest error was not in the pulses. An acceleration of 1% a minute reads as a gradient of
0.17 m/s a kilometre along every track, which tilts the whole lane.

Before the last two rows, four new seeds with 24 craft at 1,200 s gave 1.42, 1.10, 0.96 and 1.31 times
the central learner's error. With all rows, four more (41 to 44) gave 0.81, 0.81, 0.85 and 1.05.

## New York

The week was fed in batches of ten minutes to 30 craft. At 17 times, the map was scored on the next
hour's moving rows, by log density.

| | Nats | Unanswered |
|---|---|---|
| `period=all` | -3.859 | 0.1% |
| The present | -3.879 | 0.4% |
| The present, without its speeds | -3.882 | 0.4% |
| The present, without its traffic | -3.874 | 0.4% |

So on a harbour that did not change, following the present costs 0.02 nats. The present of the
week's last night is a poor map of the whole week, by 0.7 nats.

## Wrong guesses

- Pieces of an ended stream were dropped once a successor watched their water. That threw away their
  shape, and the successor's speed was corrected twice: 4.45 m/s for a true 5.1. They now stay, and a
  pulse is restated against all the pieces on its water.
- Allowing more patience to what has had few vessels kept half of a scatter awake for six hours, since
  two rows minutes apart looked like a timetable. Pauses within ten minutes no longer earn it.
- Pulses took a batch for an instant. Batches that span five minutes then showed 2.5 times the traffic.
- Ten more seeds of the recipes found two faults that the first had hidden. Rows that changed
  component made their new cells look fresh, which kept some scatter awake. And a clock's return
  from three hours ahead was learned as a silence. After scattered positions the answered water is
  still up to 1.9 times the lane's own on some seeds, from edge cells that vessels keep awake. Without
  dormant cells it was 150 times.
- A ferry's first pause cannot be told from a closure, nor from ten bad minutes: each is a silence of
  about twelve times the flow's life. We let it be dormant once.
