# A retired craft's repeat counted twice at a craft whose reads stood

Storm 205183 found it. It needs no bad disk of that craft, and came with [reads that stand](../pages-for-good.md), so 0.7.0 did not have it.

**Cause.** The head at which reads stood had the call, so the verdict was `saved`, but had to wait for the disk. The writer took "no verdict yet" for "not counted".
It then looked only in the newer head, whose page was missing, and folded the batch again.

**Fix.** A call that the standing heads have is held, and awaits its verdict.

**Test.** `test_a_retired_craft_s_repeat_is_not_folded_again_while_reads_stand_at_its_head` in `tests/replication/test_pages.py`.
