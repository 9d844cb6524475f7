# A craft that restarted with a slightly slow clock counted those seconds' vessels twice

**What was open here is [now mended](../clocks-by-their-evidence.md#a-clock-that-is-set-back).** The rest of this entry is as of 0.8.0.

An independent model found it [among wrong clocks](../reports/the-core-among-300-craft.md). After a step of 40 s, a lane of 16 without ids read 27.7, as in 0.7.0.

**Cause.** `FleetTime` corrects nothing under 120 s, and `_by_age` followed any shift over 10 s. So dates stepped back into watched seconds, which count once, while the new rows weighed in full.

**Fix, in part.** The sensor's clock is a witness. If it agreed with the craft's, and ages would now date its rows over 10 s before its last, by a shift of under 120 s, its own times are kept.
A call that waits only seems later, so lateness cannot bring this about. A sensor that leaps ahead does not either, since its dates go on.

| A radar without ids, 95 s, with the step after 55 | Vessels over the truth, before | After |
|---|---|---|
| The craft is 20 s slow | 1.27 | 1.00 |
| 40 s, and also if it is set right again | 1.73 | 1.00 |
| 40 s, and 15 scans are lost | 1.46 | 1.00 |
| 11 s, which steps back by ten | 1.13 | 1.13 |
| 40 s, and the sensor has the craft's clock, or one that is an hour behind | 1.73 | 1.73 |
| Right clocks, but the first call is held up for 40 s, and the next catch up | 1.53 | 1.53 |

Five real craft read 16.0 for 16. With calls that are late at random, a shuffled backlog, or a sensor that leaps 40 s ahead, all bodies are byte for byte as before.

**Still open** are the last three rows. A feed on the craft has its clock, so that case is the likelier one. The last row was found here: a first call's wait passes for the sensor's shift, and catching up then steps back.
It looks just like the row above it, which is why the rule asks that the clocks agreed. Not tried: to keep a stream's live dates from ever going back, or to give no weight to rows in seconds that were paid for.

**Cost.** Two sensors without a watch share one record. If one's clock is under 120 s ahead, and its rows are over 10 s older than the other's, it now keeps its own times. That was reasoned, and not measured.

**Test.** `tests/model/test_slow_boot.py`. Its expected failures are the last two rows.
