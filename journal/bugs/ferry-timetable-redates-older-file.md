# A timetable made an older file the present

An independent model that tested files and clocks found it. Monday's ferries were where Friday's had last been, so they seemed to sail on across a step of the clock. A vessel that has been seen to turn back is no longer a witness. A real step among ferries alone is then shown by its pace, some 20 s later.

**Test.** `tests/model/test_clocks.py`, `test_ferries_on_a_timetable_do_not_make_an_older_file_the_present`.
