# A plain `keys` put old places back

Found by an independent model that tested the tools. Two copies of the folder each ran a command during a partition. The next command of one undid the other's places everywhere.

**Cause.** At equal versions, the folder laid its own labels over the join.

**Fix.** The folder takes the join as craft do, in both formats.

**Test.** `tests/admin/test_labels.py`.
