# A read behind its token hung

**Found by** an independent model that tested the radios.

**Symptom.** Up to 6% of the reads whose token the craft was behind got no reply in 10 s, where a 503 is due after two.

**Cause.** `asyncio.wait_for` stood inside `asyncio.timeout`. In Python 3.11 the inner one swallows the outer one's cancellation if its event is set in the same turn, and the loop then had no deadline.

**Fix.** The two waits of admission are one loop, which looks at the clock. No `wait_for` is left in a craft.

**Test.** `node/test_cut.py`, `test_a_read_behind_its_token_is_refused_in_time_however_often_it_is_woken`, makes the deadline and a waking meet.
