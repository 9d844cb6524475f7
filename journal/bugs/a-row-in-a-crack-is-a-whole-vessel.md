# A row at the edge of a watch counted as a whole vessel

We found it while tracing why the same rows give other patterns. New York's first two days on three craft read 18.5 vessels for 15.8, in 0.7.0 too. Swapping two batches made that 16.6.

**Cause.** A body rounds a large polygon's edge by up to 25 m, and a row counts up to 20 m outside its water. Three such rows also lay in the file's last stay, of 68 s, and were divided by that alone.

**Fix.** A cell whose stream watched the water 50 m away twenty times as long is treated as one whose water was rounded away. The same bodies read 15.6.

**Test.** `tests/model/test_left_water.py`, `test_a_row_just_outside_a_long_watch_does_not_belong_to_a_glimpse_of_wider_water`.
