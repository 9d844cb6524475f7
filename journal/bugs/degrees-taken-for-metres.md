# Degrees in `x` and `y` were taken for metres

An independent model that tested the clients found it. In silence, though the frame had `lon` and `lat` too.

**Cause.** `x` and `y` came first.

**Fix.** `lon` and `lat` do.

**Test.** `test_degrees_are_taken_before_x_and_y_and_masked_values_are_refused` in `tests/client/test_blocking.py`.
