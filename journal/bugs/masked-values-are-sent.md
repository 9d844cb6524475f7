# Masked values were saved

An independent model that tested the clients found it. -99 m/s counted as a velocity.

**Cause.** `np.asarray` drops the mask.

**Fix.** They are refused, as NaN is.

**Test.** `test_degrees_are_taken_before_x_and_y_and_masked_values_are_refused` in `tests/client/test_blocking.py`.
