# An early timer took a query out of a benchmark's phase

We found it in a run of the whole suite: `test_a_craft_that_is_held_to_part_of_a_core_still_answers_and_is_let_go` counted 19 points for 20. No craft was at fault.

**Cause.** The event loop's timers have whole milliseconds, so one can fire early; 110 of 300 short ones did. `sleep_until` then dated the query by the moment of waking.
A query that was due at the very start of a phase so fell before it. We read this cause from the code, since the run kept no list of its queries. A sensor's batch could fall out in the same way.

**Fix.** `sleep_until` yields to the loop until the time has come, which takes under a millisecond, and returns the time that was due.

**Test.** `tests/lab/test_worker.py`. The test that failed is unchanged.
