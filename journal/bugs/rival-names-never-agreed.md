# Craft never agreed on a name

Found by an independent model that tested the tools. After three namings, while two craft came home in turn, one craft kept another name and digest until the next command.

**Cause.** One part could replace two. The roster's rank, a sum of checksums, then fell, and the join was dropped.

**Fix.** The rank is a sum of weights that rises with every join, since each name is [a value of its own](../a-value-for-each-name.md).

**Test.** `tests/replication/test_labels.py`.
