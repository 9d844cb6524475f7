# A retired craft's calls, repeated at five others, turned 20 vessels into 43

**[A later design](../scans-that-go-to-several-learners.md) mends what was left here.** The rest of this entry is as of 0.8.0.

An independent model that checked a record of the whole fleet found it.

**Cause.** Each craft saw every fifth scan, and its rows paid for the four between. The mend added all five up.

**Fix.** If such a batch's rows weigh half again as much as the stream's have on average, they are scaled to that average.

**With a watch** of a fifth of a second, the same script later read 13.5 for 20. Each craft took the gaps of 0.8 s between its watches for jitter, and counted them as watched. A scattered batch now fills no gap.
With no network, five craft go from 0.46 of the truth to 1.00. The test follows the one below.

**Left.** The last calls of a slow sensor, on a craft that also had a fast one, may so weigh too little.

**Test.** `tests/model/test_looks.py`, `test_batches_that_several_craft_fold_do_not_pay_for_each_other`.
