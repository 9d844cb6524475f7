# AIS over 1,600 squares lost its water after a few breaks

An independent model that tested the core found it.

**Cause.** With four stays for each square, 950 squares fill the table. The oldest were then pooled into discs, which smeared the exposure and reached unwatched water.

**Fix.** The stays of one square merge first. Only over 3,800 different squares are still pooled.

**Test.** `tests/model/test_watched_once.py`, `test_a_whole_harbour_of_squares_keeps_its_water_through_many_breaks`.
