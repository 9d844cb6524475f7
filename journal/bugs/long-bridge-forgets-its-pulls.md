# A long bridge forgot every pull before its reply came

**Found** by tangle seed 169, minutes after [several pulls were first awaited at once](../what-a-link-can-carry.md#chains). No release had it.

**Cause.** A pull went every quarter of a timeout, and the last four were remembered. When the round trip grew from 0.5 s to 2, each reply came for a pull that was forgotten.
It still counted as an answer, so no ping went, and nothing ever timed the link again.

**Fix.** After four pulls without a reply, the link waits and backs off like any other.

**Test.** `test_a_long_bridge_that_grows_longer_is_still_pulled`, in `tests/replication/test_poor_bridges.py`.
