# Scans without ids that overtook each other gave 56 vessels for 20

An independent model that checked a record of the whole fleet found it. The cause and the fix are in [what a row stands for](../what-a-row-stands-for.md).

**Test.** `tests/model/test_looks.py`, `test_scans_without_ids_may_overtake_each_other`.
