# A gate on a slowed lane read 95 for 60

An independent model that tested the answers found it.

**Cause.** It sailed the present's vessels at the long run's speed.

**Fix.** Gates and zones take the speeds of their time. It reads 62.

**Test.** `tests/questions/test_gates.py`, `test_it_goes_by_the_presents_speed`.
