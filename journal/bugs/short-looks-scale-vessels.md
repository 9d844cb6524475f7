# Looks of 2.5 s gave 8 vessels for 20, and frames of 0.1 s gave 203

An independent model that tested the answers found it. The cause and the fix are in [what a row stands for](../what-a-row-stands-for.md).

**Test.** `tests/model/test_looks.py`, `test_the_length_of_a_look_changes_no_count`.
