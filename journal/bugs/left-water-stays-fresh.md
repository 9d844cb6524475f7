# Water that a sensor had left passed for watched

An independent model that tested the clients found both cases.

| How it showed | Cause | Fix |
|---|---|---|
| A radar of 4 km moved 1.8 km, or lost 15% of its range. A lane of 60 that was then out of sight read 0, and was called closed | A watch within half a range continued the old stay, for ever | A stay of over five minutes takes only watches within its own spread, or a sixteenth of the range. A sensor that has rested for so long leaves a spread-out stay |
| After a patrol of 12 hours, 7% of points were dated over an hour too late | A merged stay gave its end to all its water | Its fringe, where it covers under 0.3, gets its start |

For the second, these are the shares of points that were dated over an hour off, on one patrol.

| Rule for a stay with gaps | Too late | Too early |
|---|---|---|
| Its end | 4.8% | 0% |
| Its start, where it covers under 0.9 | 0.1% | 14% |
| Between the two, by its share | 0.1% | 8% |
| **Its end only where it covers 0.3** | 0.4% | Under 0.9% |

Some error must stay, since 64 stays cannot hold every visit.

**Tests.** `tests/model/test_left_water.py`.
