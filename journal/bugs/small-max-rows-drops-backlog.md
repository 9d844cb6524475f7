# A craft with `--max-rows 100` made a feed delete its backlog

An independent model that tested the clients found it. Batches of 200 got 413, and were deleted.

**Cause.** `invalid` deleted a batch.

**Fix.** They are halved. See [A row's fate](../a-rows-fate.md).

**Test.** `test_batches_are_cut_to_what_the_craft_takes` in `tests/sensors/test_no_row_lost.py`.
