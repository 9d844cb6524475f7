# A gap within one batch killed its craft

An independent model that tested the limits found it. A sensor without a watch left 1970 within a batch. The craft took 6.5 GB and 78 s, and under a limit each repeat of the call killed it again.
With a gap of three days, a station gave the days between as watched and empty. A batch whose rows spanned a year took 6 s and 640 MB.

**Cause.** The tally guessed its own spans. The learner's leave out time that another sensor of the craft has watched, so where they seemed too short, the tally took the batch's first row to its last. It then made a raster for each day.

**Fix.** The learner keeps the spans of the callers that say nothing apart from the others, and the tally takes those alone. A patch that distrusted only gaps of over a day would have left a night's gap watched.
If a batch's guessed water, times its days, exceeds four grids, it has watched only the squares of its own traffic.
A spell that was merged with an old one as it was inserted also reported the seconds of both as one span. It now reports its own.

**Tests.** `history/test_what_was_seen.py`: `test_a_gap_within_a_batch_is_not_watched` and `test_a_batch_of_a_year_has_few_squares`.
