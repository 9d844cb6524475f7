# A patrol's hours did not add up

**Symptom.** In one harbour of 200, a lone patrol's `at` read 3.5 to 6 times the truth at a few hours of the week, outside its margins. 0.8.0 did the same.

**Cause.** We first guessed that the patrol had dwelt on the lane in those hours, but it saw the lane in all of them. A merged stay keeps only its shares by hour of the day and by day of the week, and each stay was raked to those by itself.
Added up, the 64 stays then had 333 to 9,537 s in hours that the stream's own week gives 3,756 s each. The traffic of an hour is kept exactly, so it was divided by a tenth of the true time.

**Fix.** A reader rakes the stays that have gaps once more, to the stream's week. It does so only where their total is the week's, since stays of two sensors may overlap. No body changes.

| `benchmarks/counting.py 189000 200`, with `at` and stated watches | Before | After |
|---|---|---|
| Over a quarter off | 7.7% | 5.7% |
| Wrong | 1.4% | 0.2% |
| Median error | 6.8% | 6.2% |

No other row of that sweep moved by more than 0.3 points. Those seeds include the one that showed the bug. A patrol with two overlapping sensors is not mended, and was not measured apart.
