# A radar's table was taken for AIS

An independent model that tested the clients and `feed` found it. A piped table with the columns `SOG` and `COG` had 0 of 1,202 rows saved, since they were left to the owner of that water. Two such files gave 40 vessels for 20. A course of -90 became 320. In any table, 360 was no course: 627 of 4,800 northbound rows were saved.

**Cause.** A column's name decided that a table was AIS, and AIS's codes for a course were applied to all.

**Fix.** A row is AIS if its track is an MMSI. That is decided row by row, so no first row settles it, and a tracker that fuses both is read rightly. `--ais` and `--no-ais` overrule it. In doubt a row is a radar's, since that mistake drops no row. The cost is that anonymised AIS now needs `--ais`: without it, two files of the same hours are averaged, and a course of 360 is north.

**Test.** `readers/test_table_guesses.py`.
