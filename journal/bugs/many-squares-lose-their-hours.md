# Over 512 part-time squares lost their hours

An independent model that read the changes to counting found it. With 900 squares of AIS by day, beside a radar that was always on, noon's gate read 60 for 12. A body had timetables for 512 stays, and the rest took their stream's hours.

**Fix.** Stays with the same timetable share it, at 13 bits each. Beyond 512 that differ, a stay shares the nearest. Raising the limit would not fit a table's 4,096 rows.

**Test.** `tests/model/test_usual.py`, `test_so_do_very_many_squares_beside_a_radar_that_is_always_on`.
