# Short runs of a live AIS feed read up to 12% high

CI found it once: `test_shared_ais_loses_no_row_in_a_backlog_or_a_power_cut[power cut]` gave 8.94 vessels for 8. Nine runs on a busy machine, with every batch logged, gave 8.3 to 8.9.
So the answer was always high, and the test was right. In the worst run, the rows stood for 30.0 s a vessel, the batches stated 28.4 s, and the craft counted 27.0.

| Cause | Fix |
|---|---|
| At each start, a vessel was paid half an interval for the time after its last report. Vessels that report together have no such time, since the watch ends with their last report | That time is guessed from how far apart the first reports came. It is the same for vessels that report in turn |
| The watch ran on to the feed's next tick, though rule 2 of `vigil.py` does not count that silence. This hid a part of the first error, by chance | In busy water, a watch ends at its last row |
| A kept watch that came late, into a gap of its square's stay, lost a share of its time to the seconds around the gap | The craft counts in full the time that a source never stated of those squares (`stated.py`) |

The first fix of the last cause counted only time that the source had stated of *no* water. The failing case then read 7.99 to 8.03, but its sibling, whose owner stays off, read 9.0 in 2 runs of 19.
A feed sends its own squares at once and the shared ones late, so it had stated those seconds already: of 101 s, the craft counted 87. With the final rule, 20 runs read 7.87 to 7.97.

**Cost.** A caller that restates a time with a different list of squares can fill a gap in their stays. The offline worlds of `test_ownership.py` keep their bounds.

**Tests.** `tests/feeder/test_late_squares.py`, and `test_a_short_run_of_vessels_that_report_together_is_right_after_each_batch`, in `tests/feeder/test_watching.py`.
