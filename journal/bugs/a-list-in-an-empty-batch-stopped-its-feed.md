# A list in an empty batch stopped its feed

**Found by** an independent model that sent unusual batches and questions.

**Symptom.** A batch with empty columns, a `watch` and a list of the sensor's own, such as `"tags"`, got 500 at every try. The feed's later batches waited behind it for good.

**Cause.** Any list that had an item made the body count as rows, and the newest of no rows was then sought.

**Fix.** A body has rows if one of the known columns has any. A body that has lists, but lacks `t`, `vx` or `vy`, is still refused, since columns under other names must not pass for empty water. The two cannot be told apart, and the refusal lets the feed go on.

**Test.** `node/test_batches.py`, `test_a_list_of_the_sensors_own_is_no_row`.
