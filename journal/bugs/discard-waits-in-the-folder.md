# A `discard` that was cut short became a late one

Found by a review of the fix for [late discards](../late-discards.md). Killed before its first call, the command left the discard in the
folder. The next command sent it, however much later, and the craft could put back only the rows that it still had.

**Cause.** Every change was recorded first, and sent afterwards.

**Fix.** [A discard goes to its craft first](../late-discards.md#a-command-that-is-cut-short).

**Test.** `test_wherever_it_dies_no_discard_is_left_to_reach_its_craft_later` in `tests/admin/test_discarding.py`.

**Cost.** One roster and one call more for each craft that is named. A command that is cut short must be repeated.
