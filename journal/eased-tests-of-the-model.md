# The model's eased tests, put back

| Test | Now | What it took |
|---|---|---|
| A stream's weight, 1.09% | 0.54% again | Every fine cell states its weight's remainder, which the format already allowed. Since 0.5.0's table, a fine step of `fields12` has gone from 58 bytes to 114, and settling from 650 to 790. That includes the finer pulses. Gossip is the same |
| A young tide's error, 0.2 | 0.1785 again for settled bodies, which give 0.172. Expected to fail for coarse ones, at 0.187 | A lower bar for a change of speed did nothing. A quarter of gossip's dead-band gave 0.181, for 11% more bytes, and was not kept. A central learner has 0.104, so the bound is fair |
| Twelve fields, on six chosen seeds | Seeds 0 to 47. Four are expected to fail | There a field is left in parts, mostly where it coincides with another. Twelve trials of seams, for three, mended none. On two of them the mending itself does the harm |
| Mending, on three seeds that need it | Over all those seeds it must halve the failures: 4 for 13 | |
| Twelve straight lanes: 11 to 13, on seed 7 | Exactly 12, on seeds 0 to 11 | Nothing. The repairs to the join had done it |
| Wrong clocks, by the mean of ten batches | One reading | [Finer pulses](books-of-time.md) |
| A few slow vessels, on one seed | Twelve seeds | [The same](books-of-time.md) |
| Vessels that another craft takes over, against twice one second's rows | Against the rows of a whole scan | The old yardstick was 140 where 116 were in sight, and passed only since the first craft counted for 10 s too long. The long run is now 109 |
| The demo, on 12 craft for 6 | 6 again | Nothing. Five runs on busy cores told the story as the test asks. Each listed 8 patterns for 7, which it does not ask about |
| An estuary's ids, on seed 100 | Seeds 100 to 103 | Nothing |

**Is `lab/sums.py` still an oracle?** Of one thing: that each batch is in the statistics once. It shares no code with the model, but it follows the same definition of a weight, so
it cannot show that definition to be wrong. `tests/model/test_weights.py` does that, against the vessel time that was really sailed, in six orders of arrival.

**Shared AIS with 40% missed** listed 2 patterns of 9 in 0.4.0. `python benchmarks/shared_ais.py --miss 0.4` now lists 9, with 215 vessels for 216, in one run. The cause was
[lone rows](bugs/lone-rows-wrong-list.md).

**The young tide, again.** Coarse cells under fine pulses give the coarse error to three digits, and fine cells under coarse pulses the fine one, on three seeds at three times. So the tide plays no part: it is
the 2 to 11% that gossip's dead-band costs any young map, here 0.015 m/s. Only radio bytes would buy it back, and the test stays expected to fail.
