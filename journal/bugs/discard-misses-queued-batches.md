# A discard missed the batches that waited in its craft

Found by an independent model that tested the operator's commands, and by one that checked a record of calls. With several calls in flight, 200 to 3,000 bad rows stayed on the map, with their lanes.

**Cause.** A batch was judged when its request was read, and got its generation later, at the fold.

**Fix.** It is judged at the fold. [The design, its cost, and what is left.](../dating-a-discard.md)

**Test.** `test_each_row_in_flight_is_judged_against_the_command`, in `tests/admin/test_discarding.py`.
