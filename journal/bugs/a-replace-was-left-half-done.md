# A `replace` was left half done

**Found by** an independent model that tested the operator's tools.

**Symptom.** After Ctrl-C during `replace`, `wakemap keys` exited 0. The lost craft's key still saved batches, and there was no archive.

**Cause.** The command took three steps, and nothing recorded that the first called for the others.

**Fix.** It writes its intent beside the roster, with the new craft's nonce, so the intent holds exactly when that craft has been added. `keys` or the same command finishes it, and packing the new craft ends it.

**Test.** `admin/test_replacing.py`, `test_one_that_was_cut_short_is_finished`.
