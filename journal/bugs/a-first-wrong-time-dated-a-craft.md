# A first wrong time dated a craft for good

An independent model that tried unusual batches found it. A new craft's first scan was a day ahead, or in 1970. All later scans had the true time, as had the craft, and were moved onto the wrong one.

**Cause.** The craft's clock counted only once the fleet or the stream had confirmed it. Until then, vessels that sailed on across a step showed a lag, and the first time was taken for the right one.

**Fix.** Rows keep their times if their sensor's clock has just stepped onto the craft's. A clock that both share steps with the rows, and so confirms nothing.

**Left.** The first scan keeps its wrong day. So do the first seconds of a craft that boots with a wrong clock, since it has no votes of the fleet yet. Those rows would have to wait, and we did not try that.

**Test.** `model/test_described_watches.py`, `test_a_first_scan_on_a_wrong_clock_does_not_date_the_rest`.
