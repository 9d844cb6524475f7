# Date a row once

**Problem.** 0.6.0 kept [a book for each clock](books-of-time.md), and moved the books about as it guessed which clock was right.
That took 1,000 lines. Five of 60 random mixes of faults were still read wrongly, one of them threefold.

**Decision.** A live sensor gives each row's age, and the row is dated by the craft's clock. Nothing is dated again.
[The manual](../docs/statistics.md#dates) has the rules.

| Option | Verdict |
|---|---|
| Date whatever lies in the future, or before 2001, at its arrival (the prototype) | A craft whose clock is unset sends a file to 1970, and a simulation that runs fast has its hours pressed into seconds |
| Let sensor, craft and fleet vote | The feed runs on the craft, so the first two are one clock and outvote the truth |
| The median of all streams' times | A fleet that is fed an old file would date its live rows to that year |
| **The craft's clock, unless the live streams outvote it.** A row is ahead only of a clock that the stream or the fleet confirms | Chosen |

A craft needs two looks at its neighbours, so the first batch after a boot with a wrong clock is misdated. One that was an hour behind then had
a first gap of an hour, which passed for a lull, and thinned its lane from 14.4 to 8.6. A stream's first glimpse now shows no lull.

**Pulses.** One sum of w exp(t / τ) is free of order, but a row that is dated a year ahead wipes it out. Fading by watched time survives that,
but is not free of order. So the sums are kept for blocks of five minutes, and a pulse adds those up to the stream's time. That time may then come back
from a wrong leap, and nothing else has to move.

**Wrong guesses.**

- A backlog after an outage also goes on from where the rows leapt. It took the stream's time back, and read 7.9 vessels for 19.8. A time that leaps back to where it was is now kept.
- I left the stays that are dated ahead out of the exposure, but not their rows: 17.6 for 14.6. Both count in the long run.
- A leap of a minute past a confirmed clock was taken for wrong. A simulation at ten times the pace, whose batches are refused for a while, makes those. Its rows were then laid over
  earlier ones, and the oracle of a fault run found 9% too much weight. It now takes 40 minutes.
- A clock was taken to stand after 17 batches with one time. A scan that is sent row by row has those. It now takes one vessel 17 times.

**What is lost.** Without ages, a clock that is behind makes history, where 0.6.0 would often have found it out. The tests of such clocks now give ages,
or the times of arrival. `feed` and the simulator give them.
