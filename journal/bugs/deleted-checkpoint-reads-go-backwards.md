# A deleted checkpoint took reads backwards

An independent model that tested the core stopped a craft, and deleted its `checkpoint`, as one might to free a full disk. Beside a craft
that was behind, its reads went from 31 batches to 1. A damaged checkpoint called the roll, but a missing one passed for one that had never been written.

The ledger now notes the first checkpoint, and one that is missing after that counts as damaged. The craft answers once every craft has been up, or retired.
The test is `test_a_craft_whose_checkpoint_was_deleted_catches_up_before_it_answers` in `tests/node/test_never_backwards.py`.
