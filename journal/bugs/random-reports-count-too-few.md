# Reports that come seldom and at random count too few vessels

**What was left here is [now mended](../rows-that-name-no-vessel.md#reports-at-random).** The rest of this entry is as of 0.8.0.

The scores of the simulated worlds showed it. **It is mended in part.**

**Cause.** A first row pays for both ends of its pass. For random reports those add up to two mean gaps. AIS, and callers without a watch, were given one, since vessels with different steady paces look random when their gaps are pooled.

**Fix.** Each vessel's own successive gaps tell the two apart: random ones differ by half of their sum. The figures are shares of the truth after half an hour, on two seeds, for passes of seven minutes.

| One report in | AIS, or no watch: before | Now | A radar: before | Now |
|---|---|---|---|---|
| 20 s | 0.94, 0.95 | 0.99, 0.99 | 1.00, 1.00 | 0.99, 1.00 |
| 60 s | 0.80, 0.81 | 0.89, 0.94 | 0.88, 0.89 | 0.90, 0.94 |
| 100 s | 0.70, 0.68 | 0.82, 0.84 | 0.77, 0.73 | 0.83, 0.83 |

**Left.** The mean is taken over gaps, so passes with many short ones count for more. A mean over passes needs each one's end, which comes after its first row has been weighed.

**Tests.** `tests/model/test_weights.py` has the gain, and `tests/model/test_known_bugs.py` the rest.
