# A paused file's feed ended the live one

An independent model that tested the clients found it. After 60 s it exited with "database is locked".

**Cause.** They shared one SQLite file.

**Fix.** Each live feed has its own. See [A row's fate](../a-rows-fate.md).

**Test.** `test_a_live_feed_saves_while_a_files_feed_is_paused_in_a_commit` in `tests/sensors/test_no_row_lost.py`.
