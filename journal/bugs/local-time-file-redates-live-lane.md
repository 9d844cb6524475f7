# A file that was dated ahead redated a live sensor

An independent model that tested files and clocks found it. The live rows lay behind the file's, kept step with real time, and so were moved up. A run that was live before the other came now stays, and the other moves back. See [books of time](../books-of-time.md).

**Test.** `tests/model/test_clocks.py`, `test_a_file_that_is_dated_ahead_does_not_redate_a_live_sensor`.
