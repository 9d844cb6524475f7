# AIS was not saved after a lost disk

An independent model that tested the clients found it. Nothing was saved or logged while any other craft was off.

**Cause.** Verdicts needed a craft that answers reads.

**Fix.** They need one that can save. Any other says 503, with the cause.

**Test.** `test_ais_is_saved_at_a_craft_that_lost_its_disk_while_another_is_off` in `tests/sensors/test_no_row_lost.py`.
