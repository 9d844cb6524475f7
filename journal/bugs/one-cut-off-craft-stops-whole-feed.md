# One cut-off craft stopped a feed of the whole fleet

An independent model that tested the clients found it. It said "wait" with 200, for good, and nothing was logged.

**Cause.** The feed moved on only after an error.

**Fix.** Such a craft says 503. A feed that settles nothing for 45 s says so, and tells its craft's metrics.

**Test.** `test_a_live_feed_saves_every_sector_after_its_first_craft_is_retired` in `tests/sensors/test_no_row_lost.py`.
