# With nine sensors, 28 of 40 margins held

An independent model that tested the answers found it.

**Cause.** Each sensor's passes counted as new vessels.

**Fix.** They are divided by how many sensors watched at once. Now 39 hold.

**Test.** `tests/questions/test_gates.py`, `test_sensors_that_saw_the_same_vessels_do_not_narrow_its_margin`.
