# Two radars of one craft shared their tracks

An independent model that tested the clients found it. Lanes of 20 vessels each read 13.5 and 6.8.

**Cause.** The source was not in a target's id.

**Fix.** A live source's address is. A file's name is not, since a file may be renamed.

**Test.** `test_two_radars_of_one_craft_do_not_share_tracks` in `tests/sensors/test_no_row_lost.py`.
