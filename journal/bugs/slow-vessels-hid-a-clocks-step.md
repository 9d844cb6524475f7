# Slow vessels hid a clock's step

**What was open here is [now mended](../clocks-by-their-evidence.md#a-step-among-slow-vessels).** The rest of this entry is as of 0.8.0.

An independent model that tested [the fixes of dates](../reports/fixes-of-counts-and-dates.md) found it. A radar's clock stepped 300 s while all its vessels made 2.5 knots, with 0.35 m/s of noise. Its lane's dates stayed 300 s off. Release 0.7.0 was right.

**Cause.** [The fix for moored vessels](moored-vessels-redate-a-late-batch.md) let only those vote that exceed a knot by twice their noise, which is 3.3 knots here.

**Not built.** The lead was to tell moored vessels by their places. But in one scan a slow vessel makes 1.3 m, which is less than the noise of its place. So each track would need a history, and a noise of places to judge it by.

**Fix.** Noise has no course. If too few pass that test, but about ten or more with ids have kept their courses, a knot is enough. By Chernoff's bound, random turns pass under twice in 100,000, however many vessels there are.

| Pairs of a newest batch and another | Before that fix | Before this one | Now |
|---|---|---|---|
| False steps in 8,633 that are over a minute late, in the scenarios' world | 3,233 | 0 | 0 |
| The same in 5,760 of vessels at 0 to 1.3 m/s, with 0.1 to 2 m/s of noise | | 0 | 0 |
| True steps that are found, of 40, by 20 vessels at 1.3 m/s with 0.35 m/s of noise | | 1 | 40 |
| By 12 such vessels | | 5 | 33 |
| By 5 | | 4 | 4 |

The first row stands for that entry's replay, whose logs were not kept.

**Cost.** Suppose that a sensor's noise is all in its speeds, so that moored vessels seem to make two knots or more on steady courses. Of 960 late batches with 1 m/s of such noise, 79 now show a false step, for 8. With 2 m/s, 361 do, for 29.
At 0.5 m/s and less nothing changed. A first draft had 187 at 1 m/s, so a vessel that was at rest in the other batch now counts against the step.

**Left.** Fewer than about ten slow vessels, or any number without ids, still hide a step.

**Tests.** `tests/model/test_late_batches.py`, the two of slow vessels. What is left is an expected failure, and so is the cost: with 2 m/s of noise in their speeds, 150 moored vessels move a late batch by 114 s.
