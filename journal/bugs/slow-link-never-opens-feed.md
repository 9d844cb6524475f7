# On a slow link a patient sensor never got a feed

An independent model that tested the core found it, at a round trip of 0.3 s.

**Cause.** Settling for two keepers takes longer there than a call may wait, and the search began again after a second without a call.

**Fix.** It goes on until there is a writer. **Test.** `test_a_sensor_that_asks_seldom_gets_a_feed_on_a_slow_link`.
