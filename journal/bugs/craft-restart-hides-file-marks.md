# A restart hid that a file was fed

An independent model that tested the clients found it. 200,000 for 100,000, with exit 0.

**Cause.** No reply was taken for "never fed".

**Fix.** No row goes out before most craft have answered. See [The same bytes](../same-bytes.md).

**Test.** `test_the_fleet_remembers_a_file_at_other_craft_and_past_a_lost_disk` in `tests/sensors/test_same_rows.py`.
