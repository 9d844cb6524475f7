# Scans every three minutes gave 0.06 vessels for 10

An independent model that tested the answers found it. The cause and the fix are in [what a row stands for](../what-a-row-stands-for.md).

**Test.** `tests/model/test_looks.py`, `test_scans_that_follow_no_vessel_count_them_all`.
