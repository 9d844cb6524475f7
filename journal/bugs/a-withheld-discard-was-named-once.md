# A withheld discard was named only once

An independent model that tested the operator's tools found it. With the craft still away, a second `keys` exited 0 in silence, and the discarded rows were on the map.

**Cause.** Only the command that withheld the discard spoke of it.

**Fix.** Every command that reaches the fleet warns while it waits, and `keys` exits 1 while that craft does not answer.
If the craft is retired or has lost its disk, `keys` warns and exits 0. Otherwise only taking the good rows would ever let it succeed.

**Cost.** None.

**Test.** `tests/admin/test_withheld_discards.py`.
