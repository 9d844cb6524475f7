# Live rows stayed addressed to a retired craft

An independent model that tested the clients found it. 141 of 796 were counted, and another feed left the rest to this one.

**Cause.** A batch kept its craft, even if never sent.

**Fix.** A stuck craft's batches go to a neighbour, which splits their tracks. See [A row's fate](../a-rows-fate.md).

**Test.** `test_a_live_feed_saves_every_sector_after_its_first_craft_is_retired` in `tests/sensors/test_no_row_lost.py`.
