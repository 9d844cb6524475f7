# A `discard` without `--api` was a late one

Found by an independent model that tested the operator's commands. In a fleet without hosts it exited 0, and the next command took 3,000 good rows.

**Cause.** The command refused an absent craft only if some other had answered.

**Fix.** It is refused whenever its craft does not answer, unless `--late` is given. [The design, its cost, and what is left.](../dating-a-discard.md)

**Test.** `test_it_is_refused_if_the_folder_knows_of_no_craft_to_ask`, in `tests/admin/test_discarding.py`.
