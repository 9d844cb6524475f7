# A glimpse borrowed the margin of a long watch

An independent model that tested the clients found it. A gate spanned a lane that was watched for two days, and a channel that was seen for 20 s. It read 57 [45, 74] if a vessel was in view, and else 6.1 [4.8, 8.0], for 12.

**Cause.** The margin pooled all passes and all watched time, as if each pass counted alike. The glimpse's single pass counted 8,640 times as much as any other.

**Fix.** Two ratios of a mean to a harmonic mean, both 1 for evenly watched water. That of the cells' watched times divides the passes that were seen, which gives the effective size of a weighted sample.
That of the water's adds to the top what three unseen passes would add in the thinly watched parts. One pass adds at most one vessel to a zone, so the blurred rim of a patrol's water adds little.
The margins are now [10.8, 354] and [4.8, 82]. The figure itself still follows the glimpse: shrinking it would need a prior for a channel that nobody has seen.

**Cost.** On 48 fresh seeds of the sweep, from 158000, the median widths stayed 1.05, 0.56 and 1.41 of the truth for the present, all time and `at`, and as many answers were off.

**Test.** `questions/test_uneven_water.py`.
