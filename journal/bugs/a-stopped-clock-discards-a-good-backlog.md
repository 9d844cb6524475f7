# A clock that stood still discarded a good backlog

A known bug of 0.7.0 (K12). After a reboot, as many seconds of backlog went to `other` as the craft's clock had lost.

**Cause.** The sensor's clock was believed only if it had called before the discard.

**Fix.** The clock by which more time has passed always counts. A craft cannot tell its own lost hour from a new sensor's fast one, so this is [a choice of the error that can be mended](../dating-a-discard.md#which-date).

**Test.** `test_a_clock_that_stood_still_takes_no_good_backlog_of_a_sensor_that_had_not_called`.
