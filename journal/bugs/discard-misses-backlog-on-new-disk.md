# A discard missed a backlog after a lost disk or an upgrade

Found by an independent model that tested the operator's commands. 800 of 1,000 bad rows were learned after a new disk, and 780 after an upgrade from 0.6.0.

**Cause.** Only the craft's own disk held the discard's date.

**Fix.** The roster carries the command's date, for a craft that has none. [The design, its cost, and what is left.](../dating-a-discard.md)

**Test.** `test_a_disk_that_has_forgotten_it_goes_by_the_commands_date` and the two after it, in `tests/node/test_last_discard.py`.
