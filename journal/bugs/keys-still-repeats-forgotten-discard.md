# `keys` still repeated a forgotten discard

Found by an independent model that tested the fixes to the administrator's commands. It took 5,000 rows that were saved after a restore, if the fleet had restarted and their craft was off, or if the discard had been `--late`.

**Cause.** Craft reported only saves that they had seen in this boot. And a late discard counts as unheard until a command sees that its craft has it.

**Fix.** The first is mended by [comparing boots](discard-falsely-called-undone.md), provided that the folder noted them and a craft in reach has one of the later batches.

For the second, the craft [compares the discard's date with that of its restore](../a-discard-that-returns.md).

**Tests.** `test_keys_spares_the_later_rows_of_a_restored_craft_that_is_off`, and `test_keys_does_not_repeat_a_late_discard_that_a_restore_undid`.
