# `pack` made the folder forget a `replace`

Found by an independent model that tested the commands. After a `replace` that was cut short, it packed the new craft and ran `keys`, which exited 0. The lost craft's key still saved batches.

**Cause.** `pack` deleted the record of the intent, though the old craft was not yet shut out.

**Fix.** `pack` first shuts it out, as `keys` would.

**Test.** `test_packing_the_new_craft_finishes_one_that_was_cut_short`, in `tests/admin/test_replacing.py`.
