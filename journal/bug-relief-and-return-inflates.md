# A craft that is relieved and comes back inflates the long run

An independent model that read the new clock found it: 30 vessels for 20 in `period=all`, as in 0.5.0. A piece's water counts as watched for its own stream's
time and what others watched after it, but not what they watched during its outage. It is open, and was not tried. A body tells only its last outage.

**Test.** `test_a_craft_that_is_relieved_and_comes_back_counts_the_long_run_once` in `tests/model/test_open_faults.py` is expected to fail.
