# A confirmed name went with a craft that was shut out

That a name went with the craft which took it was a known limit. Then an independent model that tested the tools lost a name and a gate when a neighbour of that craft was shut out.

**Cause.** A name was confirmed from one disk, in a part that its craft had signed. A later part that had seen it replaced it, and was dropped with its own signer.

**Fix.** Each name is [a value of its own](../a-value-for-each-name.md), which nothing but a later name replaces. The call waits for three disks, or gets 503.

**Test.** `tests/replication/test_labels.py`, `tests/admin/test_labels.py`.
