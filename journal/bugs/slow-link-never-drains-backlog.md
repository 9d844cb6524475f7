# A backlog never drained over 128 kbit/s

An independent model that tested the clients found it. It only grew.

**Cause.** Each call named 5,000 reports, and had 2 s.

**Fix.** Calls are sized by how long the last took. See [A row's fate](../a-rows-fate.md).

**Test.** `test_a_backlog_is_named_in_calls_that_the_link_can_carry` in `tests/sensors/test_no_row_lost.py`.
