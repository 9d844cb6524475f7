# Three silent craft stopped every command

An independent model that tested the clients found it. Each run began at the first, and gave up at the third.

**Cause.** See [the deadlines](client-deadlines-overrun.md).

**Fix.** The same.

**Test.** `test_any_number_of_silent_craft_cost_one_timeout_and_all_of_them_two` in `tests/client/test_operator.py`.
